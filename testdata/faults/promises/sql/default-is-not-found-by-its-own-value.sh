# Q23. A small real that is a TEXT's default, or a text that is a BLOB's, is not found by that value.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
conc=$(pick 0.00001 0.5) mark=$(pick "'none'" "x'00'")
run on office sql "CREATE TABLE t (id INTEGER PRIMARY KEY, conc TEXT DEFAULT $conc, mark BLOB DEFAULT $mark); INSERT INTO t (id) VALUES (1)"
triggered && refused 'does not fit' && right "a clear refusal"
want "the rows found" "$(ask office "SELECT sum(conc = $conc), sum(mark = $mark) FROM t")" 1,1
