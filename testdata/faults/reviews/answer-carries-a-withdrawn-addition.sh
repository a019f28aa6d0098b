# T150. B80, but the office withdraws Ben's held +5 with revert, and doesn't reject it. He has meanwhile pulled, and kept his 16.
# Right (model-labelled): the two decisions clash, and the survey keeps 100. In the control the office rejects the +5.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, total COUNTER); INSERT INTO sites VALUES (1, 10)" ben cy
rules curators office@example.org
edit ben "UPDATE sites SET total = total + 5"
stick ben cy
edit ben "UPDATE sites SET total = total + 1"
lands office "UPDATE sites SET total = 100"
step cy sync
gives 3 ben pull; gives 0 ben resolve --ours; gives 0 ben commit -m settled
step office sync
if trigger; then gives 0 office revert "origin/$(branches office)"; else gives 0 office review --reject "$(branches office)" -m "counted twice"; fi
gives 0 office sync
must ben sync
step office sync
want "the count" "$(ask office "SELECT total FROM sites")" 100
