#!/usr/bin/env bash
# A true pair of duplicates, as in docs/keys.md. Ana deletes row 7. Ben deletes its twin, row 8, and adds 100 unrelated rows.
# Expected: one row waits, and the 100 land.
# Exits 1 when it shows. With CONTROL=1 Ben deletes the lesser key, and it must exit 0.
. "$(dirname "$0")/../lib.sh"
hers=7 his=8; [ -n "${CONTROL:-}" ] && hers=8 his=7
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, species TEXT, n INTEGER); INSERT INTO birds VALUES (7, 'heron', 2), (8, 'heron', 2)" ana ben
work ana "DELETE FROM birds WHERE id = $hers"
work ben "DELETE FROM birds WHERE id = $his;
  WITH RECURSIVE k(i) AS (SELECT 101 UNION ALL SELECT i + 1 FROM k WHERE i < 200) INSERT INTO birds SELECT i, 'coot', i FROM k"
quiet office sync
on office review --list
want "Ben's new rows on main" "$(ask office "SELECT count(*) FROM birds WHERE species = 'coot'")" 100
