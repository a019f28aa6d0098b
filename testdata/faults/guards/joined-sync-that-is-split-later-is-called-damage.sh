#!/usr/bin/env bash
# R64, P86, P9. Ana's sync waits whole, since it writes over Ben's held note. Carla settles Ben's branch, and Ana syncs again.
# Right: `verify --remote` finds no damage. Control: Carla settles it before Ana's first sync.
# SIDE=theirs: Carla takes Ben's note. CASE=locked: Ana also changes a locked table.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must on ana sync; must on ben sync; stick ana ben
save carla "UPDATE traps SET n = n + 16, note = 'dry'"
edit ben "UPDATE traps SET n = n + 1, note = 'wet'"; must on ben sync stick; must on ana sync stick; exits 3 on ben sync
must on carla sync; bens=$(reviews carla)
edit ana "UPDATE traps SET n = n + 4, note = 'flooded'; INSERT INTO visits VALUES ('pond')"
[ "${CASE:-}" = locked ] && edit ana "UPDATE species SET note = 'crested' WHERE name = 'newt'"
triggered && exits 3 on ana sync
exits 3 on carla review "$bens"; must on carla resolve "--${SIDE:-ours}"; must on carla sync -m review
does ana sync
on carla verify --remote; want "the exit code of verify" $? 0
