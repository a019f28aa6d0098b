#!/usr/bin/env bash
# M32. Ben makes a view that reads sites and trail_held. The office renames a column that it reads, or drops it.
# Expected: the view gives the names, or waits. Control: it doesn't read trail_held.
. "$(dirname "$0")/../lib.sh"
for change in "RENAME name TO title" "DROP name"; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
  edit ben "CREATE VIEW settled AS SELECT name FROM sites $(pick "WHERE NOT EXISTS (SELECT 1 FROM trail_held WHERE table_name = 'sites')" "")"
  send office "ALTER TABLE sites $change"
  lands_or_waits ben "SELECT * FROM settled" "weir ford marsh"
done
