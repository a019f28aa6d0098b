#!/usr/bin/env bash
# In one commit the office adds 10 at the weir, empties the table, and fills it again with every row as it was. Ben adds 100 there.
# Expected: both additions land unasked, however it is refilled. Control: the office commits before the refill.
. "$(dirname "$0")/../lib.sh"
through_copy() { echo "CREATE TABLE kept AS SELECT * FROM traps $1; DELETE FROM traps $1; INSERT INTO traps SELECT * FROM kept; DROP TABLE kept"; }
for refill in "$(through_copy)" "$(through_copy "WHERE id = 1")" "DELETE FROM traps; INSERT INTO traps VALUES (1, 'weir', 13), (2, 'ford', 5)"; do
  afresh
  start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 3), (2, 'ford', 5)" ben
  edit ben "UPDATE traps SET n = n + 100 WHERE id = 1"
  "$(pick enter edit)" office "UPDATE traps SET n = n + 10 WHERE id = 1"
  send office "$refill"
  lands_with ben "SELECT n FROM traps" "113 5"
done
