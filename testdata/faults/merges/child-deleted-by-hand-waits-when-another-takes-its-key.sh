#!/usr/bin/env bash
# R76. Ben's note at the weir clashes. In later commits he deletes sample A by hand, and gives its number to B.
# Expected: only the weir waits. Control: B keeps its number.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL);
CREATE TABLE samples (site INTEGER REFERENCES sites ON DELETE CASCADE, no INT, label TEXT, PRIMARY KEY (site, no)); INSERT INTO samples VALUES (1, 1, 'A'), (1, 2, 'B')" ben
send office "UPDATE sites SET note = 'dry'"
edit ben "UPDATE sites SET note = 'wet'"
edit ben "DELETE FROM samples WHERE label = 'A'"
edit ben "UPDATE samples SET label = 'C', no = $(pick 1 2) WHERE label = 'B'"
clashing ben sync; must on office sync
gives office "SELECT label FROM samples" C
