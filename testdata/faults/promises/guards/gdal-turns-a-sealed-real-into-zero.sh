# J50. GDAL takes a column with no type for what its first cell is. So an edit of another cell writes 0 over a sealed REAL.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, eggs INTEGER, lat PRIVATE(office, REAL)); INSERT INTO nests VALUES (1, 1, 50.5), (2, 2, 52.25)" ana
must on ana link "$W/l.sqlite"
lite l.sqlite "UPDATE nests SET lat = $(pick 51.5 "'51.5'") WHERE id = 1"
python3 -c 'from osgeo import ogr
ds = ogr.Open("l.sqlite", 1); layer = ds.GetLayer("nests"); row = layer.GetFeature(2); row["eggs"] = 9
assert layer.SetFeature(row) == 0; ds = None' || broke "GDAL failed"
run on ana sync; ((code == 3)) && right "it asks"
syncs office
want "the nests" "$(ask office "SELECT eggs, reveal(lat) FROM nests")" "1,51.5 9,52.25"
