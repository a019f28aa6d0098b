#!/usr/bin/env bash
# M66. In one commit the office adds to every trap, deletes one, and takes one from the archive. Ben adds 3 at the weir.
# Expected: his sync lands, and the weir has both additions. Control: the office types the new trap in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 3), (2, 'ford', 5), (7, 'bay', 0);
  CREATE TABLE archive AS SELECT * FROM traps; DELETE FROM traps WHERE id = 7" ben
edit ben "UPDATE traps SET n = n + 3 WHERE id = 1"
send office "UPDATE traps SET n = n + 10; DELETE FROM traps WHERE id = 2; INSERT INTO traps $(pick "SELECT * FROM archive WHERE id = 7" "VALUES (7, 'bay', 0)")"
lands_with ben "SELECT name, n FROM traps" "weir,16 bay,0"
