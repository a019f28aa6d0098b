#!/usr/bin/env bash
# R96, P54. In one commit Ben notes something about sample A, deletes the weir and with it A, and deletes the ford's sample C by hand.
# The weir's deletion clashes. Expected: A stays, and C's deletion lands. This guards the fix, and has no control.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, note TEXT);
INSERT INTO samples VALUES ('A', 1, NULL), ('C', 2, NULL)" ben
land office "UPDATE sites SET note = 'dry' WHERE id = 1"
commit ben "UPDATE samples SET note = 'checked' WHERE label = 'A'; DELETE FROM sites WHERE id = 1; DELETE FROM samples WHERE label = 'C'"
clashing ben sync; must office sync
gives office "SELECT label FROM samples" A
