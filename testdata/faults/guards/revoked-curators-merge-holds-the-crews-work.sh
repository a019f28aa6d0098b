#!/usr/bin/env bash
# P77, P68; members.md: "Nobody else is disturbed, on any host". Ben leaves a visit on the stick, and Mal a change to a locked table. Carla's laptop, which has been
# revoked and hasn't heard, merges the stick's main by hand and syncs with the stick. Ana takes it all home.
# Right: Ben's visit lands. Control: Carla's laptop doesn't merge by hand.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,dev@example.org guarded_survey dev mal ana ben; stick carla mal ana ben
must on dev members revoke carla@example.org
edit ben "INSERT INTO visits VALUES ('weir')"; must on ben sync stick
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick
edit carla "INSERT INTO visits VALUES ('thief')"; must on carla fetch stick
triggered && must on carla merge stick/main
must on carla sync stick
must on ana sync stick; does ana sync
look_fresh; want "the revoked laptop's visit on main" "$(has fresh thief)" 0; want "Ben's visit on main" "$(has fresh weir)" 1
