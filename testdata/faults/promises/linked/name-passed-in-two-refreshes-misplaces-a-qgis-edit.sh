# J76. While QGIS edits a depth in a .sqlite file, one sync renames that column, and the next adds another of its name. It needs python3-qgis.
# Right: a clash, or the edit reaches its column. Wrong: the feet land in the column of metres. CONTROL=1: one sync brings both changes.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT, depth INTEGER); INSERT INTO sites VALUES (1, 'marsh', 1)" ben
must on office link "$W/f.sqlite"
save ben "ALTER TABLE sites RENAME depth TO depth_ft"; edit ben "ALTER TABLE sites ADD depth INTEGER"
qgis f.sqlite sites "layer.startEditing(); marsh = [f.id() for f in layer.getFeatures() if f['code'] == 'marsh'][0]
layer.changeAttributeValue(marsh, layer.fields().indexOf('depth'), 99)
for name in '$(pick office '') ben office'.split():
  assert os.system(f'''TABLETRAIL_AUTHOR='{name} <{name}@example.org>' '$T' -C {name} sync''') == 0
open('saved', 'w').write(str(layer.commitChanges()))"
[ "$(cat saved)" = False ] && right "QGIS still has the edit"
run on office sync
clashed && right "a clash"
want "the depths in feet and metres" "$(ask office "SELECT depth_ft, depth FROM sites")" '99,'
