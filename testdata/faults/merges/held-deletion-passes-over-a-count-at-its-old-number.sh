#!/usr/bin/env bash
# R57. Bob empties the weir's tally and counts as many again, and edits the ford. The office swaps the two, deletes the weir and makes the ford
# site 3, which waits. Ann also makes the ford site 3, keeps that against Bob's edit, and reviews the office's work.
# Expected: with ours throughout, Bob's sighting is still there. Control: Ann only syncs before her review.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', NULL, 1), (2, 'ford', NULL, 4)" ann bob
commit bob "UPDATE sites SET n = 0 WHERE id = 1"
commit bob "UPDATE sites SET n = n + 1 WHERE id = 1"
land bob "UPDATE sites SET note = 'dry' WHERE id = 2"
commit office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
commit office "DELETE FROM sites WHERE name = 'weir'"
commit office "UPDATE sites SET id = 3 WHERE name = 'ford'"
clashing office sync
if [ "$CONTROL" = 1 ]; then must ann sync; else
  commit ann "UPDATE sites SET id = 3 WHERE name = 'ford'"
  clashing ann pull; must ann resolve --ours; must ann commit -m "Site 3"
fi
quiet ann review
if asks ann; then must ann resolve --ours; fi
gives ann "SELECT n FROM sites WHERE name = 'weir'" 1
