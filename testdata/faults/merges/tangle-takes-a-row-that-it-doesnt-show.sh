#!/usr/bin/env bash
# The office adds the pool, which Bob hears of and Ann doesn't, and renumbers the sites by a refill. Both their edits are held.
# Theirs for Bob's tangle would bring the first pool back, which Ann's tangle never had.
# Expected: that is refused. After the way on, both edits have landed and the pool is there once. The control takes ours.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'ford'), (2, 'mill')" ann bob
work office "INSERT INTO sites VALUES (3, 'pool')"
quiet bob sync
work office "CREATE TABLE list AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 10, name FROM list; DROP TABLE list"
work ann "UPDATE sites SET name = 'old ford' WHERE id = 1"
work bob "UPDATE sites SET name = 'old mill' WHERE id = 2"
quiet office review
exits 1 on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE source LIKE '%bob%'"
grep -q 'review origin/review/bob.* by itself first' <<<"$said" || wrong "the refusal names no way on: $said"
if ! triggered; then
  must on office resolve --ours
  want "the sites" "$(ask office "SELECT id, name FROM sites")" "11,ford 12,mill 13,pool"
  exit
fi
must on office merge --abort; exits 3 on office review "$(waiting | grep bob)"; exits 1 on office resolve --theirs
reverts_as_told office "$said"; hears office
settle theirs
want "the sites" "$(ask office "SELECT id, name FROM sites")" '1,old ford 2,old mill 3,pool'
