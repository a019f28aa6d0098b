# J75. A GDAL script edits a text in 6,000 rows of a refreshed GeoPackage, which comes back as a copy by ogr2ogr. Ben has added to a count in another row.
# Right: keeping the file's edits leaves that count alone. Wrong: every count is a conflict row, and theirs takes the addition back. CONTROL=1: it edits 100 rows.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, bait TEXT);
  WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 7000) INSERT INTO traps SELECT i, 1, 'oats' FROM s" ben
must on office link "$W/f.gpkg"; save office "UPDATE traps SET bait = 'fish' WHERE id = 6999"
gdal f.gpkg "layer = ds.GetLayerByName('traps'); layer.StartTransaction()
for fid in range(1, $(pick 6001 101)): f = layer.GetFeature(fid); f['bait'] = 'seed'; layer.SetFeature(f)
layer.CommitTransaction()"
must ogr2ogr mail.gpkg f.gpkg
save ben "UPDATE traps SET n = n + 5 WHERE id = 7000"
run on ben import --all "$W/mail.gpkg"
! clashed || must on ben resolve --theirs
[ "$(ask ben "SELECT count(*) FROM traps WHERE bait = 'seed'")" = "$(pick 6000 100)" ] || wrong "the file's edits are missing"
want "the untouched row's count" "$(ask ben "SELECT n FROM traps WHERE id = 7000")" 6
