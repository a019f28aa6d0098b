# J53. While QGIS edits the last row of a .sqlite file, a sync deletes it, and gives its rowid to a new one. It needs python3-qgis.
# Right: the new row keeps its depth, or it clashes. Wrong: it gets the other site's edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (code TEXT PRIMARY KEY, depth INTEGER); INSERT INTO sites VALUES ('ford', 2), ('marsh', 1)" ben
must on office link "$W/f.sqlite"
save ben "DELETE FROM sites WHERE code = '$(pick marsh ford)'; INSERT INTO sites VALUES ('weir', 3)"
qgis f.sqlite sites "layer.startEditing(); marsh = [f.id() for f in layer.getFeatures() if f['code'] == 'marsh'][0]
layer.changeAttributeValue(marsh, layer.fields().indexOf('depth'), 99)
os.system('''TABLETRAIL_AUTHOR='office <office@example.org>' '$T' -C office sync''')
open('saved', 'w').write(str(layer.commitChanges()))"
triggered && [ "$(cat saved)" = False ] && right "QGIS still has the edit"
run on office sync
clashed && right "a clash"
want "the weir" "$(ask office "SELECT depth FROM sites WHERE code = 'weir'")" 3
