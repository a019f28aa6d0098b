# J31. A script empties a table, writes its 30 new rows first, and stops before the last 30 old ones. Those are deleted unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
upto() { echo "WITH RECURSIVE c (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < $1)"; }
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t $(upto 100) SELECT i, i FROM c"
must on office link f.sqlite
must sqlite3 f.sqlite "DELETE FROM t; INSERT INTO t $(upto "$(pick 100 130)") SELECT 131 - i, 131 - i FROM c"
run on office commit -m edits
triggered && clashed && right "conflict rows"
want "the old rows" "$(ask office "SELECT count(*) FROM t WHERE id <= 100")" 100
