#!/usr/bin/env bash
# M70. In one commit the office puts the traps' names in capitals with a REPLACE ... SELECT of the table itself, and takes one trap from the archive.
# Ben notes that the weir is deep. Expected: his note is on the weir, or waits. Control: the office uses UPDATE, and nothing may wait.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO traps VALUES (1, 'weir', NULL), (2, 'ford', NULL), (7, 'bay', NULL);
  CREATE TABLE archive AS SELECT * FROM traps; DELETE FROM traps WHERE id = 7" ben
edit ben "UPDATE traps SET note = 'deep' WHERE id = 1"
send office "$(pick "REPLACE INTO traps SELECT id, upper(name), note FROM traps" "UPDATE traps SET name = upper(name)"); INSERT INTO traps SELECT * FROM archive WHERE id = 7"
"$(pick lands_or_waits lands_with)" ben "SELECT name, note FROM traps" "WEIR,deep FORD, bay,"
