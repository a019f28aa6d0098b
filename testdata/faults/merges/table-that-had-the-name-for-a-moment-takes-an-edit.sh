#!/usr/bin/env bash
# M74. In one commit the office drops sites, makes the new table of gear under that name by a slip, renames it, and types sites in again.
# Ben notes that the weir is deep. Expected: the note is on the weir, or his work waits. Never on the net. Control: the gear has its own name from the start.
. "$(dirname "$0")/../lib.sh"
columns="(id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
sites="CREATE TABLE sites $columns; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)"
start "$sites" ben
edit ben "UPDATE sites SET note = 'deep' WHERE id = 1"
send office "DROP TABLE sites; $(pick "CREATE TABLE sites $columns; ALTER TABLE sites RENAME TO gear" "CREATE TABLE gear $columns");
  INSERT INTO gear VALUES (1, 'net', NULL); $sites"
lands_or_waits ben "SELECT name FROM sites WHERE note = 'deep' UNION SELECT name FROM gear WHERE note = 'deep'" weir
