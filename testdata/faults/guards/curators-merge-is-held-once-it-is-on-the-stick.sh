#!/usr/bin/env bash
# G41, P54. Carla merges Mal's change to a locked table from the stick by hand, gives the crew that by `sync stick`, and then syncs
# with the home herself. Right: it lands. Control: she syncs with the home first.
. "$(dirname "$0")/lib.sh"
survey mal; stick carla mal
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
must carla fetch stick; must carla merge stick/main
trigger && must carla sync stick
does carla sync
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" crested
