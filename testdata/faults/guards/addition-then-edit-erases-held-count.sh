# G2, P56, P64. Ben corrects a COUNTER to 14, and Mal gets that from the crew's stick. At home it clashes with Ana's 13, and waits. Mal, who is no curator
# and has not heard of that, adds 1, later types 20, and syncs. Right: Ben's 14 still waits for a curator. Control: she adds nothing first.
. "$(dirname "$0")/lib.sh"
survey ana ben mal
work carla "CREATE TABLE tally (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO tally VALUES (1, 12)"
for n in ana ben mal; do must $n sync; done; stick ben mal
work ana "UPDATE tally SET n = 13"
commit ben "UPDATE tally SET n = 14"; must ben sync stick; must mal sync stick; held ben sync
trigger && commit mal "UPDATE tally SET n = n + 1"
commit mal "UPDATE tally SET n = 20"; may mal sync
does ben sync
look; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
