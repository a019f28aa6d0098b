#!/usr/bin/env bash
# The office adds the pool, which Bob hears of and Ann doesn't, and renumbers the sites by a refill. Both their edits are held.
# The office takes theirs for Bob's tangle, which brings the first pool back. Ann's tangle never had that row.
# Expected: its ours shows the pool. Theirs for Ann's leaves the pool, or is refused. The control takes ours.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'ford'), (2, 'mill')" ann bob
work office "INSERT INTO sites VALUES (3, 'pool')"
quiet bob sync
work office "CREATE TABLE list AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 10, name FROM list; DROP TABLE list"
work ann "UPDATE sites SET name = 'old ford' WHERE id = 1"
work bob "UPDATE sites SET name = 'old mill' WHERE id = 2"
quiet office review
on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE source LIKE '%bob%'"
want "conflict rows that show the pool" "$(ask office "SELECT count(*), count(*) FILTER (WHERE ours LIKE '%pool%') FROM trail_conflicts")" 1,1
take=theirs; [ -z "${CONTROL:-}" ] || take=ours
on office sql "UPDATE trail_conflicts SET take = '$take'"
on office resolve "--$take"
want "pools" "$(ask office "SELECT count(*) FROM sites WHERE name = 'pool'")" 1
