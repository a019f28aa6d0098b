#!/usr/bin/env bash
# M67. The office backs up the sites, drops the table, makes it again and commits. It then fills it from the backup, with two numbers exchanged.
# Ben notes that the weir is deep, and the curator takes his side. Expected: each site is there once. Control: one commit.
. "$(dirname "$0")/../lib.sh"
sites="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT)"
start "$sites; INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ben
edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
$(pick edit enter) office "CREATE TABLE backup AS SELECT * FROM sites; DROP TABLE sites; $sites"
send office "INSERT INTO sites SELECT 3 - id, name, note FROM backup; DROP TABLE backup"
quiet ben sync; quiet office sync; settle theirs
gives office "SELECT name FROM sites ORDER BY name" "ford weir"
