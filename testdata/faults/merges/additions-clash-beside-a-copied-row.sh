#!/usr/bin/env bash
# M66. In one commit the office adds to every trap, deletes one, and enters a new one by copying a row. Ben adds 3 at the weir.
# Expected: his sync lands, and the weir has both additions. Control: the office types the new trap in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, kind TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 'net', 3), (2, 'ford', 'net', 5), (3, 'marsh', 'pot', 0)" ben
edit ben "UPDATE traps SET n = n + 3 WHERE id = 1"
send office "UPDATE traps SET n = n + 10; DELETE FROM traps WHERE id = 2;
INSERT INTO traps $(pick "SELECT 7, 'bay', kind, 0 FROM traps WHERE id = 3" "VALUES (7, 'bay', 'pot', 0)")"
lands_with ben "SELECT name, n FROM traps" "weir,16 marsh,10 bay,0"
