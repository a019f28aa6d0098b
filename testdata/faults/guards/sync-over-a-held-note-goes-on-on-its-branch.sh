#!/usr/bin/env bash
# R64, P48. Ana's row waits beside Ben's, since she writes over his held note. Before she hears of that, she adds to the trap again, and syncs. Right: her work is on
# one branch, whose review asks only about the note, and the total is 53. Control: she makes both additions before her first sync.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must on ana sync; must on ben sync; stick ana ben
save carla "UPDATE traps SET n = n + 16, note = 'dry'"
edit ben "UPDATE traps SET n = n + 1, note = 'wet'"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
edit ana "UPDATE traps SET n = n + 4, note = 'flooded'"
if triggered; then cp -r ana unheard; exits 3 on ana sync; rm -rf ana; mv unheard ana; fi
edit ana "UPDATE traps SET n = n + 32"; exits 3 on ana sync
must on carla sync; want "the branches" "$(n_reviews carla)" 2
exits 3 on carla review "$(reviews carla | cut -d' ' -f1)"
want "what clashes" "$(ask carla "SELECT group_concat(column_name) FROM trail_conflicts")" note
must on carla resolve --theirs; does carla sync -m review
look_fresh; want "the total" "$(ask fresh "SELECT n FROM traps")" 53
