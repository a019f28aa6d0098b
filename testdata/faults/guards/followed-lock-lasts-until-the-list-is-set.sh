#!/usr/bin/env bash
# G10, P63. Tom, who hasn't heard that counts is locked, renames it to old and makes a new one. Carla then sets another rule, and renames
# another locked table. Right: old stays locked. Control: she sets the list anew, without it, and Mal may then empty it.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal
must on carla rule locked species,counts; must on carla sync -m lock
save tom "ALTER TABLE counts RENAME TO old; CREATE TABLE counts (id INTEGER PRIMARY KEY)"
must on carla sync; must on carla rule most-rows 50; must on carla sync -m rule
save carla "ALTER TABLE species RENAME TO taxa"
left=3; triggered || { left=0; must on carla rule locked counts; must on carla sync -m rule; }
must on mal sync; edit mal "DELETE FROM old"; does mal sync
look_fresh; want "rows of old" "$(ask fresh "SELECT count(*) FROM old")" $left
