#!/usr/bin/env bash
# One merge takes in two branches. Ana has moved S1 to the ford, and Cy has renumbered the ford to 101, which S1's CHECK forbids.
# The curator writes a note about the ford, and takes ours for Cy's one conflict row. Right: S1 is at the ford, since nobody disputed
# Ana's change. Today it is back at the marsh, with no word. Control: the note is about the weir.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL), (3, 'ford', NULL);
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE CHECK (site < 100)); INSERT INTO samples VALUES ('S1', 2)"
side() { must on office switch -c "$1"; edit office "$2"; must on office switch main; }
side ana "UPDATE samples SET site = 3"
side cy "UPDATE sites SET id = 101 WHERE id = 3"
edit office "UPDATE sites SET note = 'dry' WHERE id = 2"
exits 3 on office merge ana cy
conflicts office
triggered && site=ford || site=weir
must on office sql "UPDATE sites SET note = 'checked' WHERE name = '$site'"
finish office ours
want "S1's site" "$(ask office "SELECT name FROM samples JOIN sites ON site = sites.id")" ford
