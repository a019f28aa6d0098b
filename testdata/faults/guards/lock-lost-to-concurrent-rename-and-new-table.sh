#!/usr/bin/env bash
# G10, P63. Carla locks counts. Tom, the other curator, hasn't heard of that. He renames it to counts_2025, and makes a new counts.
# Mal then empties counts_2025. Right: "A lock follows a rename", so her deletion waits. Control: Tom syncs first.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal
must on carla rule locked species,counts; must on carla sync -m lock
triggered || must on tom sync
edit tom "ALTER TABLE counts RENAME TO counts_2025; CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"; may tom sync
[ $code = 0 ] || { echo "the rename waits, which is right"; exit 0; }
must on mal sync; edit mal "DELETE FROM counts_2025"; may mal sync
look_fresh; want "rows of counts_2025" "$(ask fresh "SELECT count(*) FROM counts_2025")" 3
