# Q24. SQL now spells a small real in a TEXT otherwise than ALTER TABLE does, so one value makes two groups.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
conc=$(pick 0.00001 0.5)
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, conc REAL); INSERT INTO t VALUES (1, $conc)"
edit office "ALTER TABLE t ALTER COLUMN conc TYPE TEXT"
run on office sql "INSERT INTO t VALUES (2, $conc)"
triggered && refused 'does not fit' && right "a clear refusal"
want "the distinct values" "$(ask office "SELECT count(DISTINCT conc) FROM t")" 1
