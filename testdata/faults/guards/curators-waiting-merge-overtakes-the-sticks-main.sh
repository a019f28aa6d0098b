#!/usr/bin/env bash
# P54, P68; crew.md: "Each sync with the stick arrives by itself, in its turn". Dev's count lands on the stick. Carla's, which clashes, comes later and waits there.
# Her branch also has a merge by hand of Mal's earlier change to a locked table. Dev takes it all home.
# Right: his count is on main, as on the stick, and hers waits. Control: she doesn't merge by hand.
. "$(dirname "$0")/lib.sh"
survey dev mal; stick carla dev mal
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick; must carla fetch stick
commit dev "UPDATE counts SET n = 100 WHERE id = 1"; must dev sync stick
commit carla "UPDATE counts SET n = 200 WHERE id = 1"
trigger && must carla merge stick/main
held carla sync stick
must dev sync stick; does dev sync
look; want "the count on main" "$(ask fresh "SELECT n FROM counts WHERE id = 1")" 100
