#!/usr/bin/env bash
# 0.4.0 leaves a revert open with one of two rows answered, or an import into a table with an uncommitted addition.
# Right: after the upgrade the same rows ask, and nothing is lost. Control: the new release does all of it.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD4" ] || broke "OLD4 must name a build of 0.4.0"
new=$T; triggered && T=$OLD4
old=$T
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, n COUNTER); INSERT INTO t VALUES (1, 'a', 10), (2, 'a', 10), (3, 'a', 10)" ana ben
edit office "UPDATE t SET a = 'b'"; undone=$(tip office)
edit office "UPDATE t SET a = 'c' WHERE id < 3"
exits 3 on office revert "$undone"
step office resolve --ours --where "row_key = '[1]'"
T=$new
want "the revert's conflict rows" "$(ask office "SELECT id, ours, theirs FROM trail_conflicts_t" 2>&1)" "2,c,a"
finish office theirs
must on office commit -m reverted
want "the reverted rows" "$(ask office "SELECT a FROM t")" "c a a"

T=$old
must on ana export t "$PWD/t.csv"
sed -i '2,$s/,a,/,file,/' t.csv
edit ana "UPDATE t SET a = 'ana' WHERE id = 1"
must on ana sql "UPDATE t SET n = n + 5 WHERE id = 2"
exits 3 on ana import t "$PWD/t.csv" --update
T=$new
want "the import's conflict rows" "$(ask ana "SELECT id, ours, theirs FROM trail_conflicts_t" 2>&1)" "1,ana,file"
finish ana theirs
save ben "UPDATE t SET n = n + 2 WHERE id = 2"
if triggered; then # her commit has an old edit of the row to which he added
  exits 3 on ana sync -m imported; exits 3 on ana review
  want "the cells that are asked about" "$(ask ana "SELECT row_key, column_name FROM trail_conflicts")" "[2],a [2],n"
  must on ana resolve --theirs --where "column_name = 'a'"; must on ana resolve --add
fi
must on ana sync -m imported
want "the imported rows" "$(ask ana "SELECT a, n FROM t")" "file,10 file,17 file,10"
