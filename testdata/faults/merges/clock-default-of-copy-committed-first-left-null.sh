#!/usr/bin/env bash
# M36. The office commits a copy of the sites with a new CURRENT_DATE column. Its next commit puts the copy in the table's place. Ben adds a site.
# Expected: his site has a date, or waits. Control: all of it is one commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "INSERT INTO sites VALUES (9, 'bay', NULL)"
$(pick edit enter) office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT, added TEXT DEFAULT CURRENT_DATE);
  INSERT INTO new (id, name, note) SELECT * FROM sites"
send office "DROP TABLE sites; ALTER TABLE new RENAME TO sites"
lands_or_waits ben "SELECT added IS NOT NULL FROM sites WHERE id = 9" 1
