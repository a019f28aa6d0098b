#!/usr/bin/env bash
# M36. The office rebuilds the sites with a new column whose default is uuid(). Ben deletes the ford.
# Expected: the ford goes, or his deletion waits. Control: the column is added with ALTER TABLE, and then it must go unasked.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "DELETE FROM sites WHERE name = 'ford'"
rebuild="CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT, tag UUID DEFAULT (uuid()));
  INSERT INTO new (id, name, note) SELECT * FROM sites; DROP TABLE sites; ALTER TABLE new RENAME TO sites"
send office "$(pick "$rebuild" "ALTER TABLE sites ADD tag UUID DEFAULT (uuid())")"
"$(pick lands_or_waits lands_with)" ben "SELECT name FROM sites" "weir marsh"
