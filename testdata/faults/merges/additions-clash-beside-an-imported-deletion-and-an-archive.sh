#!/usr/bin/env bash
# M66. The office deletes a trap by an import, adds 10 to every other, and takes one from the archive, all in one commit. Ben adds 3 to a trap.
# Expected: his sync lands, and both additions count. Control: the office deletes the trap with SQL.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 3), (2, 5), (3, 0), (7, 1);
  CREATE TABLE archive AS SELECT * FROM traps; DELETE FROM traps WHERE id = 7" ben
edit ben "UPDATE traps SET n = n + 3 WHERE id = 1"
by_import() { printf 'id,n\n1,3\n3,0\n' >kept.csv; must on office import traps "$PWD/kept.csv" --replace --base now; }
by_sql() { enter office "DELETE FROM traps WHERE id = 2"; }
$(pick by_import by_sql)
send office "UPDATE traps SET n = n + 10; INSERT INTO traps SELECT * FROM archive WHERE id = 7"
lands_with ben "SELECT id, n FROM traps" "1,16 3,10 7,1"
