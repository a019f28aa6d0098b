#!/usr/bin/env bash
# P76, P63, P68. Mal leaves a change to a locked table on the stick, and Carla's laptop fetches it. In camp, with the home out of reach, Dev revokes that laptop
# and syncs with the stick. After that it deletes a species, merges what it had fetched, and syncs with the stick. Ana takes it all home.
# Right: the deletion waits, since it reached the stick after the revocation. Control: the laptop doesn't merge by hand.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,dev@example.org survey dev mal ana; stick carla dev mal ana
mv host away
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick; must carla fetch stick
must dev members revoke carla@example.org; must dev sync stick
commit carla "DELETE FROM species WHERE name = 'snail'"
trigger && must carla merge stick/main
must carla sync stick; must ana sync stick
mv away host
does ana sync
look; want "the snails on main" "$(ask fresh "SELECT count(*) FROM species WHERE name = 'snail'")" 1
