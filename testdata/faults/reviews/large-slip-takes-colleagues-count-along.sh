#!/usr/bin/env bash
# R38. Ana overwrites 21,000 notes by a slip, and Ben gets that from the crew's stick. He adds 5 to another trap, and a new trap.
# `most-rows` holds her sync, and the curator rejects it. Right: his 5 land. Today they are turned down with her slip.
# Control: he adds no new trap.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT);
  WITH RECURSIVE k(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM k WHERE i < 21000) INSERT INTO traps SELECT i, 10, 'note ' || i FROM k" ana ben
set_rules curators office@example.org; stick ana ben
edit ana "UPDATE traps SET note = 'slip' WHERE id > 0"; must on ana sync stick; must on ben sync stick
edit ben "UPDATE traps SET n = n + 5 WHERE id = 0"
triggered && edit ben "INSERT INTO traps VALUES (90000, 1, 'new')"
exits 3 on ana sync; slip=$(branches office)
does ben sync >/dev/null
must on office fetch; does office review --reject $slip -m "A slip"; step office sync
want "his count" "$(ask office "SELECT n FROM traps WHERE id = 0")" 15
