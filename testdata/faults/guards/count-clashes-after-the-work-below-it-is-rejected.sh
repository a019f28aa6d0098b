#!/usr/bin/env bash
# R64. Ben adds 1 to a trap and writes a note, which clashes with Carla's. She has added 16. Ana has Ben's work from the stick. She adds 4,
# and writes over his note, so her sync waits whole. Carla rejects Ben's branch, and reviews Ana's.
# Right: the count doesn't clash, and the total is 20. Control: Ben adds nothing.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must on ana sync; must on ben sync; stick ana ben
save carla "UPDATE traps SET n = n + 16, note = 'dry'"
adding=; triggered && adding=", n = n + 1"
edit ben "UPDATE traps SET note = 'wet'$adding"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
edit ana "UPDATE traps SET note = 'flooded', n = n + 4"; exits 3 on ana sync
must on carla review --reject "$(reviews carla | grep -o 'review/ben-[^ ]*')" -m No
does carla review "$(reviews carla | grep -o 'review/ana-[^ ]*')"
counts=$(ask carla "SELECT count(*) FROM trail_conflicts WHERE column_name = 'n'")
on carla resolve --theirs; does carla sync -m review
look_fresh; want "the counts that clashed, and the total" "$counts $(ask fresh "SELECT n FROM traps")" "0 20"
