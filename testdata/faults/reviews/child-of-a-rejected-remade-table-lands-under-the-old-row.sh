#!/usr/bin/env bash
# R71, P45. Ben drops `sites`, and in a later commit makes it again with the spring as site 1. All of that waits, since the office has edited
# the weir. He adds a sample at the spring, while the office rejects his branch. Right: the sample is never the weir's.
# Control: he deletes the rows, and keeps the table.
. "$(dirname "$0")/../lib.sh"
sites="sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
start "CREATE TABLE $sites; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben
set_rules hold backlog
save office "UPDATE sites SET note = 'dry' WHERE id = 1"
fill="INSERT INTO sites VALUES (1, 'spring', NULL), (2, 'ford', NULL)"
if triggered; then edit ben "DROP TABLE sites"; clash ben "CREATE TABLE $sites; $fill"; else edit ben "DELETE FROM sites"; clash ben "$fill"; fi
step office sync; must on office review --reject "$(branches office)" -m no; must on office sync
edit ben "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = 'spring'"
does ben sync; step office sync
[ "$(ask office "SELECT count(*) FROM samples JOIN sites ON site = id WHERE name = 'weir'")" = 0 ] || wrong "the spring's sample is at the weir"
right "the sample is not the weir's"
