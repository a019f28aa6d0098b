#!/usr/bin/env bash
# M50, P45. A work list is filled from the sites. The office renumbers the sites, empties the list, and fills it again. Ben notes on the list
# that the ford is deep. Expected: his note lands on the ford, or waits. Control: the sites keep their numbers.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'), (3, 'marsh')" ben
send office "CREATE TABLE list (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO list (id, name) SELECT id, name FROM sites"
must on ben sync
edit ben "UPDATE list SET note = 'deep' WHERE name = 'ford'"
[ "$CONTROL" = 1 ] || enter office "UPDATE sites SET id = 4 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 3"
send office "DELETE FROM list; INSERT INTO list (id, name) SELECT id, name FROM sites"
lands_or_waits ben "SELECT name FROM list WHERE note = 'deep'" ford
