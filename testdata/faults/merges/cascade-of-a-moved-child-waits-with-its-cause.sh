#!/usr/bin/env bash
# R75, R76. Ben renumbers samples, and enters the weir again with REPLACE, which clashes and is rejected.
# Expected: no sample has lost its site on main. Control: he only edits the weir, and his renumbering lands.
. "$(dirname "$0")/../lib.sh"
for action in CASCADE "SET NULL" "SET DEFAULT"; do
  for commits in edit enter; do
    afresh
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
    CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER DEFAULT 2 REFERENCES sites ON DELETE $action); INSERT INTO samples VALUES (1, 1), (2, 1)" ben
    send office "UPDATE sites SET note = 'dry' WHERE id = 1"
    edit ben "UPDATE samples SET id = id + 10"
    "$(pick $commits edit)" ben "UPDATE samples SET id = id + 10 WHERE id = 11"
    edit ben "$(pick "REPLACE INTO sites VALUES (1, 'weir', 'wet')" "UPDATE sites SET note = 'wet' WHERE id = 1")"
    clashing ben sync; must on office sync
    must on office review --reject "$(waiting)" -m "It is dry"; must on office sync
    gives office "SELECT id, site FROM samples ORDER BY id" "$(pick "1,1 2,1" "12,1 21,1")"
  done
done
