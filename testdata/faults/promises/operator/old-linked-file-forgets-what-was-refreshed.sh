# T64. J28 in a file that 0.5.0 refreshed last: after the upgrade and a sync, a script's stale 6 goes through ogr2ogr, and overwrites Ben's 7 unasked.
# In the control the new program brings the 7.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 5)" ben
must on office link "$W/f.gpkg"
save ben "UPDATE s SET n = 7"
triggered || new
must on office sync
new
must on office sync
lite f.gpkg "UPDATE s SET n = 6"
must ogr2ogr saved.gpkg f.gpkg; mv saved.gpkg f.gpkg
run on office sync
((code != 3)) || right "a clash"
want "the count" "$(ask office "SELECT n FROM s")" 7
