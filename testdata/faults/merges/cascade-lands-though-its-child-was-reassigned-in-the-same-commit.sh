#!/usr/bin/env bash
# R96, P39, P59. In one commit Ben moves sample C to the weir, and deletes the weir or enters it again. His change to the weir clashes, and is rejected.
# Expected: C is still on main, at the ford or the weir, and under CASCADE his new sample D has landed. Under SET NULL it waited too.
# Control: C was at the weir from the start.
. "$(dirname "$0")/../lib.sh"
for action in CASCADE "SET NULL"; do
  for change in "DELETE FROM sites WHERE id = 1" "REPLACE INTO sites VALUES (1, 'weir', 'wet')"; do
    afresh
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE $action, note TEXT);
    INSERT INTO samples VALUES ('A', 1, NULL), ('C', $(pick 2 1), NULL)" ben
    send office "UPDATE sites SET note = 'dry' WHERE id = 1"
    enter ben "UPDATE samples SET site = 1, note = 'checked' WHERE label = 'C'; INSERT INTO samples VALUES ('D', 2, NULL)"
    edit ben "$change"
    clashing ben sync; must on office sync
    must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
    new=; [ "$action" != CASCADE ] || new=" D,2"
    gives office "SELECT label, site FROM samples ORDER BY label" "A,1 C,1$new" "A,1 C,2$new"
  done
done
