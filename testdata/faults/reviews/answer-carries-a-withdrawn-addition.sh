# T150. B80, but the office withdraws Ben's held +5 with revert, and doesn't reject it. He has meanwhile pulled, and kept his 16.
# Right (model-labelled): the two decisions clash, and the survey keeps 100. In the control the office rejects the +5.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, total COUNTER); INSERT INTO sites VALUES (1, 10)" ben cy
set_rules curators office@example.org
edit ben "UPDATE sites SET total = total + 5"
stick ben cy
edit ben "UPDATE sites SET total = total + 1"
save office "UPDATE sites SET total = 100"
step cy sync
exits 3 on ben pull; must on ben resolve --ours; must on ben commit -m settled
step office sync
if triggered; then must on office revert "origin/$(branches office)"; else must on office review --reject "$(branches office)" -m "counted twice"; fi
must on office sync
does ben sync
step office sync
want "the count" "$(ask office "SELECT total FROM sites")" 100
