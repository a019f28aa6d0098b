#!/usr/bin/env bash
# R89, P45. Ben's deletion of the weir is rejected. Cy had it from the stick, and gives its key to the spring, with a sample.
# Right: the review shows two rows, and ours doesn't leave the sample at the weir. Today it asks cell by cell, as for two inserts of one row.
# Control: the spring gets a key of its own.
. "$(dirname "$0")/../lib.sh"
triggered && key=1 || key=3
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben cy
stick ben cy
save office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "DELETE FROM sites WHERE id = 1"; step ben sync stick; step cy sync stick; exits 3 on ben sync
must on office review --reject "$(branches office)" -m no; must on office sync
edit cy "INSERT INTO sites VALUES ($key, 'spring', NULL); INSERT INTO samples VALUES ('S1', $key)"; step cy sync
step office sync; step office review; conflicts office; finish office ours
want "samples at the weir" "$(ask office "SELECT count(*) FROM samples JOIN sites ON site = id WHERE name = 'weir'")" 0
