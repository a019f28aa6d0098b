#!/usr/bin/env bash
# The office swaps two sites' numbers, and Ann's edit of one waits. So does Bob's later refill, which renumbers them.
# Expected: once Bob's is accepted, the ours of Ann's tangle shows the rows that it keeps. The control turns Bob's down.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'ford'), (2, 'mill')" ann bob
quiet office rule curators office@example.org
quiet office rule most-rows 1
work office "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
work ann "UPDATE sites SET name = 'old ford' WHERE id = 1"
quiet bob sync
work bob "CREATE TABLE list AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 1, name FROM list; DROP TABLE list"
quiet office review $(waiting)
take=theirs kept="2,mill 3,ford"; [ -z "${CONTROL:-}" ] || take=ours kept="1,mill 2,ford"
on office sql "UPDATE trail_conflicts SET take = '$take' WHERE kind = 'rule'"
want "ours" "$(ask office "SELECT r.value ->> 'id', r.value ->> 'name' FROM trail_conflicts, json_each(ours, '\$.sites') r WHERE kind = 'tangle' ORDER BY 1")" "$kept"
on office resolve --ours
want "the sites" "$(ask office "SELECT * FROM sites")" "$kept"
