# B80. Ben's +5 goes home from a stick, and waits there, since the office has typed 100. He adds 1, pulls, and keeps his 16.
# Meanwhile the office rejects the +5. Right: the two decisions clash, and the survey keeps 100. In the control he takes the 100.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, total COUNTER); INSERT INTO sites VALUES (1, 10)" ben cy
set_rules curators office@example.org
edit ben "UPDATE sites SET total = total + 5"
stick ben cy
edit ben "UPDATE sites SET total = total + 1"
save office "UPDATE sites SET total = 100"
step cy sync
exits 3 on ben pull
if triggered; then must on ben resolve --ours; else must on ben resolve --theirs; fi
must on ben commit -m settled
step office sync
must on office review --reject "$(branches office)" -m "counted twice"
must on office sync
does ben sync
step office sync
want "the count" "$(ask office "SELECT total FROM sites")" 100
triggered || exit 0
does office review
want "the conflict row" "$(ask office "SELECT ours, theirs FROM trail_conflicts")" 100,16
finish office ours
must on office sync -m reviewed
must on ben sync
want "Ben's count" "$(ask ben "SELECT total FROM sites")" 100
