#!/usr/bin/env bash
# In one commit the office adds 10 at the weir, and refills a table without a key with every row as it is. Ben adds 100 there.
# Expected: both additions land unasked. Control: the office commits before the refill.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (name TEXT, n COUNTER); INSERT INTO traps VALUES ('weir', 3), ('ford', 5)" ben
edit ben "UPDATE traps SET n = n + 100 WHERE name = 'weir'"
"$(pick enter edit)" office "UPDATE traps SET n = n + 10 WHERE name = 'weir'"
send office "CREATE TABLE kept AS SELECT * FROM traps; DELETE FROM traps; INSERT INTO traps SELECT * FROM kept; DROP TABLE kept"
lands_with ben "SELECT n FROM traps ORDER BY n" "5 113"
