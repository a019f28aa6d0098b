#!/usr/bin/env bash
# M33. Ben adds a sample at the ford, and later drops the foreign key. The office swaps the numbers of the weir and the ford.
# Expected: the sample is at the ford, or waits, whichever syncs first. Control: he keeps the foreign key.
. "$(dirname "$0")/../lib.sh"
for order in "office ben" "ben office"; do
  set -- $order; afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER, CONSTRAINT at FOREIGN KEY (site) REFERENCES sites ON UPDATE CASCADE)" ben
  edit ben "INSERT INTO samples VALUES ('S1', 2)"
  edit ben "$(pick "ALTER TABLE samples DROP CONSTRAINT at" "ALTER TABLE samples ADD note TEXT")"
  edit office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
  must on $1 sync
  lands_or_waits $2 "SELECT name FROM samples JOIN sites ON id = site" ford
done
