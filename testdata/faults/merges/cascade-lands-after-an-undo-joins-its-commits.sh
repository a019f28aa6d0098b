#!/usr/bin/env bash
# R99, P39, P59. Ben moves sample C to the weir, commits, and deletes the weir. He undoes that commit to make one of both. The deletion clashes, and is rejected.
# Expected: C is still on main. Control: he makes no undo.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "UPDATE samples SET site = 1 WHERE label = 'C'"
enter ben "DELETE FROM sites WHERE id = 1"
must on ben $(pick undo status)
clashing ben sync -m work; must on office sync
must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
gives office "SELECT label FROM samples ORDER BY label" "A C"
