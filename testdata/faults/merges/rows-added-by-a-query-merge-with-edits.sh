#!/usr/bin/env bash
# The office adds rows by a query, beside other ordinary work. Ben's note at the weir must land unasked. There is no trigger to leave out.
. "$(dirname "$0")/../lib.sh"
story() {
  afresh
  start "CREATE TABLE sites (id INTEGER $1, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
  edit ben "UPDATE sites SET note = 'deep' WHERE id = 1"
  send office "$2"
  lands_with ben "SELECT id FROM sites WHERE note = 'deep'" 1
}
copy="INSERT INTO sites SELECT id + 10, name, note FROM sites WHERE id = 2"
story "PRIMARY KEY" "$copy; UPDATE sites SET name = upper(name)"
story "PRIMARY KEY" "UPDATE sites SET name = 'old weir' WHERE id = 1; DELETE FROM sites WHERE id = 3; $copy; INSERT INTO sites VALUES (4, 'spring', NULL)"
story "" "$copy; UPDATE sites SET name = upper(name)"
story "" "ALTER TABLE sites ADD PRIMARY KEY (id); $copy"
story "PRIMARY KEY" "CREATE TABLE backup AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT * FROM backup; DROP TABLE backup"
story "PRIMARY KEY" "CREATE VIEW v AS SELECT * FROM sites; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM v;
  DROP VIEW v; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
