#!/usr/bin/env bash
# M66, M68. The office deletes the ford and copies a row by a query. Ben's addition at the weir must land unasked. There is no trigger to leave out.
. "$(dirname "$0")/../lib.sh"
story() {
  afresh
  start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, x TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 'a', 3), (2, 'ford', 'b', 5), (3, 'marsh', 'c', 0)" ben
  edit ben "UPDATE traps SET n = n + 3 WHERE id = 1"
  send office "DELETE FROM traps WHERE id = 2; $1"
  lands_with ben "SELECT id, n FROM traps" "$2"
}
story "UPDATE traps SET n = n + 10; INSERT INTO traps SELECT 7, name, x, n FROM traps WHERE id = 3" "1,16 3,10 7,10"
story "UPDATE traps SET n = n + 10; INSERT INTO traps SELECT 7, name, x, n FROM traps WHERE 0" "1,16 3,10"
story "ALTER TABLE traps DROP COLUMN x; INSERT INTO traps SELECT 7, name, n FROM traps WHERE id = 3" "1,6 3,0 7,0"
# If he deletes the ford too, that may wait, and his addition must still land.
afresh
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 3), (2, 5), (3, 0)" ben
edit ben "UPDATE traps SET n = n + 3 WHERE id = 1; DELETE FROM traps WHERE id = 2"
send office "DELETE FROM traps WHERE id = 2; INSERT INTO traps SELECT 7, 0 FROM traps WHERE id = 3"
quiet ben sync; must on office sync
gives office "SELECT id, n FROM traps" "1,6 3,0 7,0"
