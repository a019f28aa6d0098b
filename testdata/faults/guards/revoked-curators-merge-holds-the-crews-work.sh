#!/usr/bin/env bash
# P77, P68; members.md: "Nobody else is disturbed, on any host". Ben leaves a visit on the stick, and Mal a change to a locked table. Carla's laptop, which has been
# revoked and hasn't heard, merges the stick's main by hand and syncs with the stick. Ana takes it all home.
# Right: Ben's visit lands. Control: Carla's laptop doesn't merge by hand.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,dev@example.org survey dev mal ana ben; stick carla mal ana ben
must dev members revoke carla@example.org
commit ben "INSERT INTO visits VALUES ('weir')"; must ben sync stick
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
commit carla "INSERT INTO visits VALUES ('thief')"; must carla fetch stick
trigger && must carla merge stick/main
must carla sync stick
must ana sync stick; does ana sync
look; want "the revoked laptop's visit on main" "$(has fresh thief)" 0; want "Ben's visit on main" "$(has fresh weir)" 1
