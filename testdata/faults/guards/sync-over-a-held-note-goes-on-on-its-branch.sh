#!/usr/bin/env bash
# R64, P48. Ana's row waits beside Ben's, since she writes over his held note. Before she hears of that, she adds to the trap again, and syncs. Right: her work is on
# one branch, whose review asks only about the note, and the total is 53. Control: she makes both additions before her first sync.
. "$(dirname "$0")/lib.sh"
survey ana ben
work carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must ana sync; must ben sync; stick ana ben
work carla "UPDATE traps SET n = n + 16, note = 'dry'"
commit ben "UPDATE traps SET n = n + 1, note = 'wet'"; must ben sync stick; must ana sync stick; held ben sync
commit ana "UPDATE traps SET n = n + 4, note = 'flooded'"
if trigger; then cp -r ana unheard; held ana sync; rm -rf ana; mv unheard ana; fi
commit ana "UPDATE traps SET n = n + 32"; held ana sync
must carla sync; want "the branches" "$(n_reviews carla)" 2
held carla review "$(reviews carla | cut -d' ' -f1)"
want "what clashes" "$(ask carla "SELECT group_concat(column_name) FROM trail_conflicts")" note
must carla resolve --theirs; does carla sync -m review
look; want "the total" "$(ask fresh "SELECT n FROM traps")" 53
