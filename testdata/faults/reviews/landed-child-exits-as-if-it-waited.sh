#!/usr/bin/env bash
# R38. Ana deletes three traps by a slip, and Ben gets that from the crew's stick. Her sync is held. He adds a visit to another trap.
# Right: his sync exits 0, since all of his work lands. Control: he adds to that trap's count.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 1), ('T2', 2), ('T3', 3), ('T4', 10);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, trap TEXT REFERENCES traps (id))" ana ben
set_rules curators office@example.org most-rows 2; stick ana ben
edit ana "DELETE FROM traps WHERE id < 'T4'"; must on ana sync stick; must on ben sync stick; exits 3 on ana sync
if triggered; then edit ben "INSERT INTO visits VALUES (1, 'T4')"; else edit ben "UPDATE traps SET n = n + 5"; fi
on ben sync; code=$?
held ben "author LIKE 'ben%'" && wrong "a row of his waits"
want "the exit code of his sync" $code 0
