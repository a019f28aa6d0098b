#!/usr/bin/env bash
# M54. The office commits the drop of sites, and then types it in again. In a later commit it renames the table. Ann notes that the weir is dry.
# Expected: one table of sites, whichever side is taken. Control: the office only renames the table.
. "$(dirname "$0")/../lib.sh"
make() { echo "CREATE TABLE $1 (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO $1 VALUES (1, 'weir', NULL), (2, 'marsh', NULL)"; }
start "$(make sites)" ann
if [ "$CONTROL" != 1 ]; then
  send office "DROP TABLE sites"
  send office "$(make sites)"
fi
send office "ALTER TABLE sites RENAME TO places"
edit ann "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
quiet ann pull || must on ann resolve --ours
gives ann "SELECT group_concat(name, ' ') FROM sqlite_schema WHERE name IN ('sites', 'places')" places sites
