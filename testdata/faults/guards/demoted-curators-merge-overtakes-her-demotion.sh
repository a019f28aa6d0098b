#!/usr/bin/env bash
# P63, P68. Mal leaves a change to a locked table on the stick, and Carla fetches it. Dev then takes her off the curators, on the stick. After that she changes the
# locked table herself, merges what she had fetched, and syncs with the stick. Dev takes it all home.
# Right: her change waits, since it reached the stick after her demotion. Control: she doesn't merge by hand.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,dev@example.org survey dev mal; stick carla dev mal
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick; must carla fetch stick
must dev rule curators dev@example.org; must dev sync stick -m demotion
commit carla "DELETE FROM species WHERE name = 'snail'"
trigger && must carla merge stick/main
must carla sync stick
must dev sync stick; does dev sync
look; want "the snails on main" "$(ask fresh "SELECT count(*) FROM species WHERE name = 'snail'")" 1
