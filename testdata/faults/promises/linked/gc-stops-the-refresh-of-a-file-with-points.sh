#!/usr/bin/env bash
# Z41. A file is linked with --point at a commit that is then undone and collected. Right: it follows the next new column.
# Wrong: every refresh fails with "missing chunk". The control has no gc.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE s (id INTEGER PRIMARY KEY, x REAL, y REAL); INSERT INTO s VALUES (1, 5, 5)"
edit office "ALTER TABLE s ADD slip TEXT"
must on office link "$W/f.gpkg" --point x,y
must on office undo; must on office restore; save office "UPDATE s SET x = 6"
! triggered || must on office gc
edit office "ALTER TABLE s ADD note TEXT; UPDATE s SET x = 7"
run on office sync
want "the file" "$(holds f.gpkg "SELECT x FROM s")" 7.0
