#!/usr/bin/env bash
# G10, P63. Carla locks counts, and Tom, who hasn't heard of that, renames it to tallies. The lock follows. Later Carla, who is up to
# date, makes a new table called counts. Right: tallies stays locked. Control: the new table has another name.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal
must on carla rule locked species,counts; must on carla sync -m lock
save tom "ALTER TABLE counts RENAME TO tallies"
name=counts; triggered || name=other
must on carla sync; save carla "CREATE TABLE $name (id INTEGER PRIMARY KEY)"
must on mal sync; edit mal "DELETE FROM tallies"; may mal sync
look_fresh; want "rows of tallies" "$(ask fresh "SELECT count(*) FROM tallies")" 3
