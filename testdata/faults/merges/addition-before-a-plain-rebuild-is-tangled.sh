#!/usr/bin/env bash
# In one commit the office adds 10 at the weir, and rebuilds the table with every row as it is. Ben adds 100 there.
# Expected: both additions land unasked. Control: the office commits before the rebuild.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 3), (2, 'ford', 5)" ben
edit ben "UPDATE traps SET n = n + 100 WHERE id = 1"
"$(pick enter edit)" office "UPDATE traps SET n = n + 10 WHERE id = 1"
send office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, n COUNTER); INSERT INTO new SELECT * FROM traps;
  DROP TABLE traps; ALTER TABLE new RENAME TO traps"
lands_with ben "SELECT n FROM traps" "113 5"
