#!/usr/bin/env bash
# R64, P86, P9. Ana's sync waits whole, since it writes over Ben's held note. Carla settles Ben's branch, and Ana syncs again.
# Right: `verify --remote` finds no damage. Control: Carla settles it before Ana's first sync.
# SIDE=theirs: Carla takes Ben's note. CASE=locked: Ana also changes a locked table.
. "$(dirname "$0")/lib.sh"
survey ana ben
work carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
must ana sync; must ben sync; stick ana ben
work carla "UPDATE traps SET n = n + 16, note = 'dry'"
commit ben "UPDATE traps SET n = n + 1, note = 'wet'"; must ben sync stick; must ana sync stick; held ben sync
must carla sync; bens=$(reviews carla)
commit ana "UPDATE traps SET n = n + 4, note = 'flooded'; INSERT INTO visits VALUES ('pond')"
[ "${CASE:-}" = locked ] && commit ana "UPDATE species SET note = 'crested' WHERE name = 'newt'"
trigger && held ana sync
held carla review "$bens"; must carla resolve "--${SIDE:-ours}"; must carla sync -m review
does ana sync
on carla verify --remote; want "the exit code of verify" $? 0
