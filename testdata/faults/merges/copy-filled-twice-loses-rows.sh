#!/usr/bin/env bash
# M30. The office fills a copy of the sites with new numbers, empties it, and fills it again. Ben's note on the ford has landed by the time that it syncs.
# Expected: the shared table has each site once, while the work waits and after either answer. Control: the copy is filled once.
. "$(dirname "$0")/../lib.sh"
for side in ours theirs; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
  send ben "UPDATE sites SET note = 'deep' WHERE name = 'ford'"
  fill="INSERT INTO new SELECT id + 1, name, note FROM sites"
  edit office "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); $(pick "$fill; DELETE FROM new;" "") $fill;
    DROP TABLE sites; ALTER TABLE new RENAME TO sites"
  quiet office sync; quiet ben sync
  gives ben "SELECT name FROM sites ORDER BY name" "ford marsh weir"
  quiet ben review; quiet ben resolve --$side; quiet ben sync -m review
  gives ben "SELECT name FROM sites ORDER BY name" "ford marsh weir"
done
