#!/usr/bin/env bash
# P54, P68. Mal changes a locked table, and syncs with the stick. Carla accepts that by `merge stick/main`, and syncs with the stick.
# Ben, who works on north, takes it all home. Right: the change is on main, and nothing waits. Control: Ben is on main.
. "$(dirname "$0")/lib.sh"
survey mal ben; stick carla mal ben
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
commit carla "INSERT INTO visits VALUES ('carla')"; must carla fetch stick; must carla merge stick/main; must carla sync stick
trigger && must ben switch -c north
commit ben "INSERT INTO visits VALUES ('north')"; must ben sync stick; does ben sync
does carla sync
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" crested
want "what waits" "$(reviews fresh)" ""
