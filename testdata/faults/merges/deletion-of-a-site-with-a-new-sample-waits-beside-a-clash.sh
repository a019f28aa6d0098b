#!/usr/bin/env bash
# R102, P54. In one commit Ben enters a sample at the ford, deletes the ford, and writes a note about the weir, which clashes.
# Expected: only the weir waits. Control: he enters no sample.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
[ "$CONTROL" = 1 ] || enter ben "INSERT INTO samples VALUES ('X', 2)"
edit ben "DELETE FROM sites WHERE id = 2; UPDATE sites SET note = 'wet' WHERE id = 1"
clashing ben sync; must on office sync
gives office "SELECT table_name, row_key FROM trail_held" "sites,[1]"
