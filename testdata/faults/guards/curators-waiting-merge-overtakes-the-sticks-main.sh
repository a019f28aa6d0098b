#!/usr/bin/env bash
# P54, P68; crew.md: "Each sync with the stick arrives by itself, in its turn". Dev's count lands on the stick. Carla's, which clashes, comes later and waits there.
# Her branch also has a merge by hand of Mal's earlier change to a locked table. Dev takes it all home.
# Right: his count is on main, as on the stick, and hers waits. Control: she doesn't merge by hand.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey dev mal; stick carla dev mal
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick; must on carla fetch stick
edit dev "UPDATE counts SET n = 100 WHERE id = 1"; must on dev sync stick
edit carla "UPDATE counts SET n = 200 WHERE id = 1"
triggered && must on carla merge stick/main
exits 3 on carla sync stick
must on dev sync stick; does dev sync
look_fresh; want "the count on main" "$(ask fresh "SELECT n FROM counts WHERE id = 1")" 100
