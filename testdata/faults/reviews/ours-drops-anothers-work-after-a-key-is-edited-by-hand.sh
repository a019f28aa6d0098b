#!/usr/bin/env bash
# One merge takes in two branches. Ana has moved S1 to the ford, and Cy has renumbered the ford to 101, which S1's CHECK forbids.
# The curator adds a mill under the ford's old key, which looks free, and takes ours for Cy's one conflict row. Right: S1 is at the ford,
# since nobody disputed Ana's change. Today it is back at the marsh. Control: the mill gets the key 4.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'), (3, 'ford');
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE CHECK (site < 100)); INSERT INTO samples VALUES ('S1', 2)"
side() { must on office switch -c "$1"; edit office "$2"; must on office switch main; }
side ana "UPDATE samples SET site = 3"
side cy "UPDATE sites SET id = 101 WHERE id = 3"
edit office "UPDATE sites SET name = 'upper weir' WHERE id = 1"
exits 3 on office merge ana cy
triggered && key=3 || key=4
must on office sql "INSERT INTO sites VALUES ($key, 'mill')"
finish office ours
want "S1's site" "$(ask office "SELECT name FROM samples JOIN sites ON site = sites.id")" ford
