#!/usr/bin/env bash
# R96. Ben moves sample C to the weir, and then deletes the weir. He undoes both commits, and commits their changes as one. That clashes, and is rejected.
# Expected: main still has C. Control: he leaves the two commits as they are.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('C', 2)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "UPDATE samples SET site = 1"
edit ben "DELETE FROM sites WHERE id = 1"
if [ "$CONTROL" != 1 ]; then must on ben undo; must on ben undo; must on ben commit -m both; fi
clashing ben sync; must on office sync
must on office review --reject "$(waiting)" -m "It stays"; must on office sync
gives office "SELECT label FROM samples" C
