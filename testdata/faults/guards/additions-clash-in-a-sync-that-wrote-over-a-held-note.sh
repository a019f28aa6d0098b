#!/usr/bin/env bash
# P48, P49, P60. Ben adds 1 to a trap and writes a note, which clashes with Carla's. She has added 16. Ana has Ben's work from the stick. She adds 4,
# and writes over his note before she hears of the hold, so her sync waits whole. Right: a review asks only about the note, and the total is 21.
# Control: she leaves the note alone.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must on ana sync; must on ben sync; stick ana ben
save carla "UPDATE traps SET n = n + 16, note = 'dry'"
edit ben "UPDATE traps SET n = n + 1, note = 'wet'"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
triggered && edit ana "UPDATE traps SET note = 'flooded'"
edit ana "UPDATE traps SET n = n + 4"; exits 3 on ana sync
counts=0
for branch in $(reviews carla); do
  may carla review "$branch" || continue
  counts=$((counts + $(ask carla "SELECT count(*) FROM trail_conflicts WHERE column_name = 'n'")))
  on carla resolve --add; on carla resolve --theirs; does carla sync -m review
done
look_fresh; want "the counts that clashed, and the total" "$counts $(ask fresh "SELECT n FROM traps")" "0 21"
