# T100. A part with --without was linked under 0.5.0, at a commit that was then undone and collected. 0.5.0 went on refreshing it.
# Wrong: after the upgrade every refresh fails with "missing chunk". The control has no gc.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE owners (id INTEGER PRIMARY KEY); INSERT INTO s VALUES (1, 5)"
edit office "ALTER TABLE s ADD slip TEXT"
must on office link "$W/f.gpkg" --without owners
must on office undo; must on office restore; save office "UPDATE s SET n = 6"
! triggered || must on office gc
save office "UPDATE s SET n = 7"
given "the file" "$(sqlite3 f.gpkg "SELECT n FROM s")" 7
new
edit office "UPDATE s SET n = 8"
run on office sync
want "the file" "$(sqlite3 f.gpkg "SELECT n FROM s")" 8
