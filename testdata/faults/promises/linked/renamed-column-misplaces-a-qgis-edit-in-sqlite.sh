# J23. While QGIS edits a depth in a .sqlite file, a sync renames that column and adds another of its name. It needs python3-qgis.
# Right: the edit reaches its column, as in a GeoPackage. Wrong: the feet land in the column of metres.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT, depth INTEGER); INSERT INTO sites VALUES (1, 'marsh', 1)" ben
must on office link "$W/f.sqlite"
feet=$(pick depth_ft depth)
save ben "$(pick 'ALTER TABLE sites RENAME depth TO depth_ft; ALTER TABLE sites ADD depth INTEGER' 'ALTER TABLE sites ADD metres INTEGER')"
qgis f.sqlite sites "layer.startEditing(); marsh = [f.id() for f in layer.getFeatures() if f['code'] == 'marsh'][0]
layer.changeAttributeValue(marsh, layer.fields().indexOf('depth'), 99)
os.system('''TABLETRAIL_AUTHOR='office <office@example.org>' '$T' -C office sync''')
open('saved', 'w').write(str(layer.commitChanges()))"
triggered && [ "$(cat saved)" = False ] && right "QGIS still has the edit"
run on office sync
clashed && right "a clash"
want "the depth in feet" "$(ask office "SELECT $feet FROM sites")" 99
