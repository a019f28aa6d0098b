#!/usr/bin/env bash
# M48. Ben makes a table of samples, adds one at the ford, and later drops its foreign key. The office swaps two sites' numbers.
# Expected: his sample is at the ford, or waits. Control: he keeps the foreign key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ben
edit ben "CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER, CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites); INSERT INTO samples VALUES (1, 2)"
[ "$CONTROL" = 1 ] || edit ben "ALTER TABLE samples DROP CONSTRAINT at_site"
send office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
lands_or_waits ben "SELECT name FROM samples JOIN sites ON sites.id = site" ford
