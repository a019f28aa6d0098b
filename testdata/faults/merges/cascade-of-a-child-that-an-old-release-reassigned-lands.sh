#!/usr/bin/env bash
# R96. With 0.3.0, Ben moves sample C to the weir and deletes the weir, in one commit. He syncs that after the upgrade. It clashes, and is rejected.
# Expected: main still has C. Control: he commits in between.
. "$(dirname "$0")/../lib.sh"
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('C', 2)" ben
enter ben "UPDATE samples SET site = 1"
[ "$CONTROL" != 1 ] || must on ben commit -m moved
edit ben "DELETE FROM sites WHERE id = 1"
T=$new
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
clashing ben sync; must on office sync
must on office review --reject "$(waiting)" -m "It stays"; must on office sync
gives office "SELECT label FROM samples" C
