#!/usr/bin/env bash
# G10, P63. Carla locks counts, and Tom, who hasn't heard of that, renames it to tallies. The lock follows. Later Carla, who is up to
# date, makes a new table called counts. Right: tallies stays locked. Control: the new table has another name.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom mal
must carla rule locked species,counts; must carla sync -m lock
work tom "ALTER TABLE counts RENAME TO tallies"
name=counts; trigger || name=other
must carla sync; work carla "CREATE TABLE $name (id INTEGER PRIMARY KEY)"
must mal sync; commit mal "DELETE FROM tallies"; may mal sync
look; want "rows of tallies" "$(ask fresh "SELECT count(*) FROM tallies")" 3
