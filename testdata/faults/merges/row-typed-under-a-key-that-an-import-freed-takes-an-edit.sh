#!/usr/bin/env bash
# M61. Ann deletes the weir in a way that SQL doesn't list, and keeps the marsh. She types the spring in as site 1, and brings the weir back as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Control: she deletes the weir with SQL.
. "$(dirname "$0")/../lib.sh"
by_import() { printf 'id,name,note\n2,marsh,\n' >marsh.csv; must on ann import sites "$PWD/marsh.csv" --replace --base now; }
by_undo() { edit ann "DELETE FROM sites WHERE id = 1"; must on ann undo; }
by_sql() { enter ann "DELETE FROM sites WHERE id = 1"; }
for delete in $(pick "by_import by_undo" by_sql); do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ann
  send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
  enter ann "CREATE TABLE backup AS SELECT * FROM sites"
  $delete
  edit ann "INSERT INTO sites VALUES (1, 'spring', NULL); INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1; DROP TABLE backup"
  lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir
done
