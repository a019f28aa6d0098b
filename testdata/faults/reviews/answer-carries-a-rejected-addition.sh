# B80. Ben's +5 goes home from a stick, and waits there, since the office has typed 100. He adds 1, pulls, and keeps his 16.
# Meanwhile the office rejects the +5. Right: the two decisions clash, and the survey keeps 100. In the control he takes the 100.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, total COUNTER); INSERT INTO sites VALUES (1, 10)" ben cy
rules curators office@example.org
edit ben "UPDATE sites SET total = total + 5"
stick ben cy
edit ben "UPDATE sites SET total = total + 1"
lands office "UPDATE sites SET total = 100"
step cy sync
gives 3 ben pull
if trigger; then gives 0 ben resolve --ours; else gives 0 ben resolve --theirs; fi
gives 0 ben commit -m settled
step office sync
gives 0 office review --reject "$(branches office)" -m "counted twice"
gives 0 office sync
must ben sync
step office sync
want "the count" "$(ask office "SELECT total FROM sites")" 100
trigger || exit 0
must office review
want "the conflict row" "$(ask office "SELECT ours, theirs FROM trail_conflicts")" 100,16
finish office ours
gives 0 office sync -m reviewed
gives 0 ben sync
want "Ben's count" "$(ask ben "SELECT total FROM sites")" 100
