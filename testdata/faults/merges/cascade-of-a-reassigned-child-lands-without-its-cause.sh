#!/usr/bin/env bash
# P39, P59, docs/review.md ("Other changes came of it"). Ben moves sample C from the ford to the weir. Later he deletes the weir, or enters it
# again with REPLACE, and the cascade reaches C. His change to the weir clashes, and is rejected.
# Expected: C is still on main, at the ford or the weir. Control: C was at the weir from the start.
. "$(dirname "$0")/../lib.sh"
for action in CASCADE "SET NULL"; do
  for change in "DELETE FROM sites WHERE id = 1" "REPLACE INTO sites VALUES (1, 'weir', 'wet')"; do
    afresh
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE $action, note TEXT);
    INSERT INTO samples VALUES ('A', 1, NULL), ('C', $(pick 2 1), NULL)" ben
    send office "UPDATE sites SET note = 'dry' WHERE id = 1"
    edit ben "UPDATE samples SET site = 1, note = 'checked' WHERE label = 'C'"
    edit ben "$change"
    clashing ben sync; must on office sync
    must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
    gives office "SELECT label, site FROM samples ORDER BY label" "A,1 C,1" "A,1 C,2"
  done
done
