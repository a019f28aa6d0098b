#!/usr/bin/env bash
# The office copies fish to a new table, catches, and drops fish. Ben adds 100 to a count. If that clashes, the office takes his side.
# Expected: each count is in one table. Control: the office renames the table with ALTER TABLE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE fish (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO fish VALUES (1, 3), (2, 5)" ben
edit ben "UPDATE fish SET n = n + 100 WHERE id = 1"
copy="CREATE TABLE catches (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO catches SELECT * FROM fish; DROP TABLE fish"
send office "$(pick "$copy" "ALTER TABLE fish RENAME TO catches")"
quiet ben sync; must on office sync; settle theirs
want "the counts in both tables" "$(echo $(ask office "SELECT n FROM fish" 2>/dev/null) $(ask office "SELECT n FROM catches" 2>/dev/null))" "103 5"
