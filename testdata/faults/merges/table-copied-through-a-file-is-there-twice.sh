#!/usr/bin/env bash
# The office exports fish, imports that file as catches, and drops fish, in either order. Ben adds 100 to a count, and the office takes his side.
# Expected: each count is in one table, and the office's other new table stays. Control: it copies the table with a query.
. "$(dirname "$0")/../lib.sh"
copy() {
  [ "$CONTROL" = 1 ] && enter office "CREATE TABLE catches AS SELECT * FROM fish" || must on office import catches "$PWD/fish.$format"
}
drop() { edit office "DROP TABLE fish"; }
for format in csv xlsx parquet sqlite; do
  for steps in "copy drop" "$(pick "drop copy" "copy drop")"; do
    afresh
    start "CREATE TABLE fish (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO fish VALUES (1, 3), (2, 5)" ben
    edit ben "UPDATE fish SET n = n + 100 WHERE id = 1"
    must on office export fish "$PWD/fish.$format"
    for step in $steps; do $step; done
    send office "CREATE TABLE nets (name TEXT PRIMARY KEY); INSERT INTO nets VALUES ('seine')"
    clashing ben sync; must on office sync; settle theirs
    want "the counts in both tables" "$(echo $(ask office "SELECT n FROM fish" 2>/dev/null) $(ask office "SELECT n FROM catches" 2>/dev/null))" "103 5"
    gives office "SELECT name FROM nets" seine
  done
done
