#!/usr/bin/env bash
# The office renumbers and recodes the weir by a query, and gives its code to a new site. Ben edits the weir. The office takes his side,
# and then its own for whatever follows. Expected: the weir is there once. Control: the new site has another code.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'A', 'weir', NULL)" ben
edit ben "UPDATE sites SET note = 'dry'"
send office "INSERT INTO sites SELECT 2, 'B', name, note FROM sites; DELETE FROM sites WHERE id = 1"
send office "INSERT INTO sites VALUES (9, '$(pick A C)', 'ford', 'new')"
clashing ben sync; must on office sync; clashing office review
quiet office resolve --theirs --where "kind <> 'unique'"
quiet office resolve --ours; must on office sync -m review
gives office "SELECT count(*) FROM sites WHERE name = 'weir'" 1
