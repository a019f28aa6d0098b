# T102. T64 by import --all: 0.5.0 brought Ben's 7 to a file, a script wrote its stale 6, and ogr2ogr's copy is imported after the upgrade.
# Right: a clash. Wrong: the 6 overwrites the 7 unasked. In the control the new program brings the 7.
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
lite f.gpkg "UPDATE s SET n = 6"
must ogr2ogr saved.gpkg f.gpkg
run on office import --all "$W/saved.gpkg"
((code != 3)) || right "a clash"
want "the count" "$(ask office "SELECT n FROM s")" 7
