#!/usr/bin/env bash
# R93, P39, P59. Ben deletes the weir, whose sample goes by cascade. He then drops the table of sites, or the foreign key. His deletion clashes, and is rejected.
# Expected: the weir still has its sample. Control: he drops nothing.
. "$(dirname "$0")/../lib.sh"
for action in CASCADE "SET NULL"; do
  for drop in "DROP TABLE sites" "ALTER TABLE samples DROP CONSTRAINT at_site"; do
    afresh
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER, CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE $action);
    INSERT INTO samples VALUES ('A', 1)" ben
    send office "UPDATE sites SET note = 'dry' WHERE id = 1"
    edit ben "DELETE FROM sites WHERE id = 1; $(pick "$drop" "")"
    clashing ben sync; must on office sync
    must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
    gives office "SELECT label, site FROM samples" "A,1"
  done
done
