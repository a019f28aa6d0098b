# A GeoPackage that 0.6.0 linked and refreshed is refreshed after the upgrade, and ogr2ogr copies it. Two cells are edited in the copy.
# Right: only the one that the old refresh replaced is asked about, and the file is still valid. CONTROL=1: the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD6:-}" ] || broke "name 0.6.0 in OLD6"
NEW=$T T=$(pick "$OLD6" "$T")
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth INTEGER, seen COUNTER); INSERT INTO sites VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)"
must on office link "$W/f.gpkg"
edit office "UPDATE sites SET depth = 10 WHERE id = 1"
lite f.gpkg "UPDATE sites SET seen = seen WHERE id = 3"
T=$NEW
edit office "UPDATE sites SET depth = 30 WHERE id = 3"
lite f.gpkg "UPDATE sites SET seen = seen WHERE id = 3"
want "the header's rows" "$(holds f.gpkg "SELECT count(*) FROM trail_link")" 1
must python3 -m osgeo_utils.samples.validate_gpkg --extra --warning-as-error f.gpkg
must ogr2ogr copy.gpkg f.gpkg
lite copy.gpkg "UPDATE sites SET depth = 7 WHERE id < 3"
exits 3 on office import --all "$W/copy.gpkg"
want "the questions" "$(ask office "SELECT row_key, column_name FROM trail_conflicts")" "[1],depth"
must on office resolve --ours
want "the sites" "$(ask office "SELECT * FROM sites ORDER BY id")" "1,10,1 2,7,2 3,30,3"
