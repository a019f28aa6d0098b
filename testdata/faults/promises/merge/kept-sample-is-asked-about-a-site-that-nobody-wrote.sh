#!/usr/bin/env bash
# A157. Ana moves a sample to the ford. Ben swaps the sites' codes, and deletes the weir. While that waits, he respells the weir's code.
# Right: once the office has kept ours, nothing asks about the sample's site. Control: he respells nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT COLLATE NOCASE UNIQUE); INSERT INTO sites VALUES (1, 'a'), (2, 'b');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites (code)); INSERT INTO samples VALUES (1, 'a')" ana ben
save ana "UPDATE samples SET site = 'b'"
edit ben "PRAGMA foreign_keys = OFF; UPDATE sites SET code = 'c' WHERE id = 2; UPDATE sites SET code = 'b' WHERE id = 1;
  UPDATE sites SET code = 'a' WHERE id = 2; UPDATE samples SET site = 'b'"
clash ben "DELETE FROM samples; DELETE FROM sites WHERE id = 1"
if triggered; then edit ben "UPDATE sites SET code = 'A' WHERE id = 1"; run on ben sync; fi
hears office; exits 3 on office review
must on office sql "UPDATE trail_conflicts SET take = 'ours'"
want "further conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
