#!/usr/bin/env bash
# R57. Bob empties the weir's tally and counts as many again, and edits the ford. The office swaps the two, deletes the weir and makes the ford
# site 3, which waits. Ann also makes the ford site 3, keeps that against Bob's edit, and reviews the office's work.
# Expected: with ours throughout, Bob's sighting is still there. Control: Ann only syncs before her review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', NULL, 1), (2, 'ford', NULL, 4)" ann bob
edit bob "UPDATE sites SET n = 0 WHERE id = 1"
edit bob "UPDATE sites SET n = n + 1 WHERE id = 1"
send bob "UPDATE sites SET note = 'dry' WHERE id = 2"
edit office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
edit office "DELETE FROM sites WHERE name = 'weir'"
edit office "UPDATE sites SET id = 3 WHERE name = 'ford'"
clashing office sync
if [ "$CONTROL" = 1 ]; then must on ann sync; else
  edit ann "UPDATE sites SET id = 3 WHERE name = 'ford'"
  clashing ann pull; must on ann resolve --ours; must on ann commit -m "Site 3"
fi
quiet ann review
if asked ann; then must on ann resolve --ours; fi
gives ann "SELECT n FROM sites WHERE name = 'weir'" 1
