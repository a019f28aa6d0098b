#!/usr/bin/env bash
# G10, P63. Tom, who hasn't heard that counts is locked, renames it to old and makes a new one. Carla then sets another rule, and renames
# another locked table. Right: old stays locked. Control: she sets the list anew, without it, and Mal may then empty it.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom mal
must carla rule locked species,counts; must carla sync -m lock
work tom "ALTER TABLE counts RENAME TO old; CREATE TABLE counts (id INTEGER PRIMARY KEY)"
must carla sync; must carla rule most-rows 50; must carla sync -m rule
work carla "ALTER TABLE species RENAME TO taxa"
left=3; trigger || { left=0; must carla rule locked counts; must carla sync -m rule; }
must mal sync; commit mal "DELETE FROM old"; does mal sync
look; want "rows of old" "$(ask fresh "SELECT count(*) FROM old")" $left
