#!/usr/bin/env bash
# P63, P68. Mal leaves a change to a locked table on the stick, and Carla fetches it. Dev then takes her off the curators, on the stick. After that she changes the
# locked table herself, merges what she had fetched, and syncs with the stick. Dev takes it all home.
# Right: her change waits, since it reached the stick after her demotion. Control: she doesn't merge by hand.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,dev@example.org guarded_survey dev mal; stick carla dev mal
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick; must on carla fetch stick
must on dev rule curators dev@example.org; must on dev sync stick -m demotion
edit carla "DELETE FROM species WHERE name = 'snail'"
triggered && must on carla merge stick/main
must on carla sync stick
must on dev sync stick; does dev sync
look_fresh; want "the snails on main" "$(ask fresh "SELECT count(*) FROM species WHERE name = 'snail'")" 1
