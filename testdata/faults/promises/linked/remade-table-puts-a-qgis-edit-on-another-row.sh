# J53. A sync retypes a column while a .sqlite file is being edited in QGIS, which saves by rowid. It needs python3-qgis.
# Right: the edit reaches its row, or is asked about. Wrong: the refresh renumbers the rows, and another site gets the edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (code TEXT PRIMARY KEY, depth INTEGER, width INTEGER); INSERT INTO sites VALUES ('marsh', 1, 1)" ben
must on office link "$W/f.sqlite"
save office "INSERT INTO sites VALUES ('ford', 2, 2)"; must on ben sync
save ben "$(pick 'ALTER TABLE sites ALTER COLUMN width TYPE REAL' 'UPDATE sites SET width = 3')"
qgis f.sqlite sites "layer.startEditing(); marsh = [f.id() for f in layer.getFeatures() if f['code'] == 'marsh'][0]
layer.changeAttributeValue(marsh, layer.fields().indexOf('depth'), 99)
os.system('''TABLETRAIL_AUTHOR='office <office@example.org>' '$T' -C office sync''')
open('saved', 'w').write(str(layer.commitChanges()))"
triggered && [ "$(cat saved)" = False ] && right "QGIS still has the edit"
run on office sync
clashed && right "a clash"
want "the sites" "$(ask office "SELECT code, depth FROM sites")" "ford,2 marsh,99"
