#!/usr/bin/env bash
# Z43. Z41, but one of the point's own columns is renamed. Right: the file follows it.
# Wrong: every refresh fails, since it finds no column of the first name. The control has no gc.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE s (id INTEGER PRIMARY KEY, x REAL, y REAL); INSERT INTO s VALUES (1, 5, 5)"
edit office "ALTER TABLE s ADD slip TEXT"
must on office link "$W/f.gpkg" --point x,y
must on office undo; must on office restore; save office "UPDATE s SET x = 6"
! triggered || must on office gc
edit office "ALTER TABLE s RENAME y TO north; UPDATE s SET x = 7"
run on office sync
want "the file" "$(holds f.gpkg "SELECT x FROM s")" 7.0
