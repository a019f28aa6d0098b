# J30. A file goes through ogr2ogr, and is refreshed once more. A stale value then overwrites a refreshed one, with no conflict row.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 5), (2, 2)"
must on office link f.gpkg
edit office "UPDATE t SET n = 7 WHERE id = 1"
triggered && { must ogr2ogr g.gpkg f.gpkg; mv g.gpkg f.gpkg; }
edit office "UPDATE t SET n = 3 WHERE id = 2"
must sqlite3 f.gpkg "UPDATE t SET n = 6 WHERE id = 1"
run on office commit -m edits
clashed || wrong "the count is $(ask office "SELECT n FROM t WHERE id = 1"), and nobody was asked about the 7"
