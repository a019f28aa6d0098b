#!/usr/bin/env bash
# R38. Ana deletes three traps by a slip, and Ben gets that from the crew's stick. He adds 5 to another trap, and a visit to it, which
# land. Her slip is rejected. Right: he is told of no rejection, and she is. Control: he adds no visit.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 1), ('T2', 2), ('T3', 3), ('T4', 10);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, trap TEXT REFERENCES traps (id))" ana ben
rules curators office@example.org most-rows 2; stick ana ben
edit ana "DELETE FROM traps WHERE id < 'T4'"; gives 0 ana sync stick; gives 0 ben sync stick
edit ben "UPDATE traps SET n = n + 5"
trigger && edit ben "INSERT INTO visits VALUES (1, 'T4')"
gives 3 ana sync; slip=$(branches office); must ben sync
gives 0 office fetch; must office review --reject $slip -m "A slip"; step office sync
given "the total" "$(ask office "SELECT sum(n) FROM traps")" 21
must ben sync; his=$(grep -c '^rejected' <<<"$out"); must ana sync
want "the rejections that he and she are told of" "$his $(grep -c '^rejected' <<<"$out")" "0 1"
