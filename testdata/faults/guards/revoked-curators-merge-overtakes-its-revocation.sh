#!/usr/bin/env bash
# P76, P63, P68. Mal leaves a change to a locked table on the stick, and Carla's laptop fetches it. In camp, with the home out of reach, Dev revokes that laptop
# and syncs with the stick. After that it deletes a species, merges what it had fetched, and syncs with the stick. Ana takes it all home.
# Right: the deletion waits, since it reached the stick after the revocation. Control: the laptop doesn't merge by hand.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,dev@example.org guarded_survey dev mal ana; stick carla dev mal ana
mv host away
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick; must on carla fetch stick
must on dev members revoke carla@example.org; must on dev sync stick
edit carla "DELETE FROM species WHERE name = 'snail'"
triggered && must on carla merge stick/main
must on carla sync stick; must on ana sync stick
mv away host
does ana sync
look_fresh; want "the snails on main" "$(ask fresh "SELECT count(*) FROM species WHERE name = 'snail'")" 1
