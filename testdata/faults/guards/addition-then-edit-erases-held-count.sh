# G2, P56, P64. Ben corrects a COUNTER to 14, and Mal gets that from the crew's stick. At home it clashes with Ana's 13, and waits. Mal, who is no curator
# and has not heard of that, adds 1, later types 20, and syncs. Right: Ben's 14 still waits for a curator. Control: she adds nothing first.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal
save carla "CREATE TABLE tally (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO tally VALUES (1, 12)"
for n in ana ben mal; do must on $n sync; done; stick ben mal
save ana "UPDATE tally SET n = 13"
edit ben "UPDATE tally SET n = 14"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
triggered && edit mal "UPDATE tally SET n = n + 1"
edit mal "UPDATE tally SET n = 20"; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
