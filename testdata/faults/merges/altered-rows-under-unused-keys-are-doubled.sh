#!/usr/bin/env bash
# M56. The office refills the sites in two commits from a list that is no copy of them, and the second gives the marsh an unused key and a capital.
# Ben notes that the weir is deep. Expected: taking his side leaves each site once. Control: one commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE list (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO list VALUES (2, 'Weir'), (3, 'Ford'), (4, 'Marsh')" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "DELETE FROM sites; INSERT INTO sites (id, name) SELECT * FROM list WHERE id < 4"
send office "INSERT INTO sites (id, name) SELECT * FROM list WHERE id = 4"
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT lower(name) FROM sites ORDER BY 1" "ford marsh weir"
