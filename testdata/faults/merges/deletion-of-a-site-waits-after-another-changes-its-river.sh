#!/usr/bin/env bash
# R104, P54. Ben moves the ford to another river, deletes the bay with its sample, and writes a note about the weir, which clashes. He changes no river.
# Expected: only the weir waits. Control: the ford only gets a note.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE rivers (id INTEGER PRIMARY KEY); INSERT INTO rivers VALUES (1), (2);
  CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, river INTEGER REFERENCES rivers ON DELETE CASCADE, note TEXT);
  INSERT INTO sites VALUES (1, 'weir', 1, NULL), (2, 'ford', 1, NULL), (3, 'bay', 1, NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('C', 3)" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "UPDATE sites SET $(pick "river = 2" "note = 'deep'") WHERE id = 2"
edit ben "DELETE FROM sites WHERE id = 3"
edit ben "UPDATE sites SET note = 'wet' WHERE id = 1"
clashing ben sync; must on office sync
gives office "SELECT table_name, row_key FROM trail_held" "sites,[1]"
