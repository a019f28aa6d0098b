#!/usr/bin/env bash
# R38. Ana overwrites 21,000 notes by a slip, and Ben gets that from the crew's stick. He adds 5 to another trap, and a visit to it.
# `most-rows` holds her sync, and the curator rejects it. Right: his 5 land, and no note of hers does. Control: he adds no visit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); CREATE TABLE visits (id INTEGER PRIMARY KEY, trap INTEGER REFERENCES traps (id));
  WITH RECURSIVE k(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM k WHERE i < 21000) INSERT INTO traps SELECT i, 10, 'note ' || i FROM k" ana ben
set_rules curators office@example.org; stick ana ben
edit ana "UPDATE traps SET note = 'slip' WHERE id > 0"; must on ana sync stick; must on ben sync stick
edit ben "UPDATE traps SET n = n + 5 WHERE id = 0"
triggered && edit ben "INSERT INTO visits VALUES (1, 0)"
exits 3 on ana sync; slip=$(branches office)
does ben sync >/dev/null
step office sync; does office review; step office sync
must on office review --reject $slip -m "A slip"; step office sync
want "his count, and her notes" "$(ask office "SELECT max(n), sum(note = 'slip') FROM traps")" 15,0
