#!/usr/bin/env bash
# R75. Ben renumbers sample A. He then enters the weir again with REPLACE, which deletes its samples by cascade. His weir clashes, and is rejected.
# Expected: main still has both samples. Control: he renumbers nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL);
CREATE TABLE samples (site INTEGER REFERENCES sites ON DELETE CASCADE, no INT, label TEXT, PRIMARY KEY (site, no)); INSERT INTO samples VALUES (1, 1, 'A'), (1, 2, 'B')" ben
send office "UPDATE sites SET note = 'dry'"
[ "$CONTROL" = 1 ] || edit ben "UPDATE samples SET no = 5 WHERE label = 'A'"
edit ben "REPLACE INTO sites VALUES (1, 'weir', 'wet')"
clashing ben sync; must on office sync
must on office review --reject "$(waiting)" -m "It is dry"; must on office sync
gives office "SELECT label FROM samples ORDER BY label" "A B"
