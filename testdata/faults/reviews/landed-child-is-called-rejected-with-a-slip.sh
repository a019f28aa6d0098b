#!/usr/bin/env bash
# R38. Ana deletes three traps by a slip, and Ben gets that from the crew's stick. He adds 5 to another trap, and a visit to it, which
# land. Her slip is rejected. Right: he is told of no rejection, and she is. Control: he adds no visit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 1), ('T2', 2), ('T3', 3), ('T4', 10);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, trap TEXT REFERENCES traps (id))" ana ben
set_rules curators office@example.org most-rows 2; stick ana ben
edit ana "DELETE FROM traps WHERE id < 'T4'"; must on ana sync stick; must on ben sync stick
edit ben "UPDATE traps SET n = n + 5"
triggered && edit ben "INSERT INTO visits VALUES (1, 'T4')"
exits 3 on ana sync; slip=$(branches office); does ben sync
must on office fetch; does office review --reject $slip -m "A slip"; step office sync
given "the total" "$(ask office "SELECT sum(n) FROM traps")" 21
does ben sync; his=$(grep -c '^rejected' <<<"$said"); does ana sync
want "the rejections that he and she are told of" "$his $(grep -c '^rejected' <<<"$said")" "0 1"
