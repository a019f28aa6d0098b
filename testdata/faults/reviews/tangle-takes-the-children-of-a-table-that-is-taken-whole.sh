#!/usr/bin/env bash
# The office swaps the numbers of two sites, while Ana and Ben each correct the weir. It then gives the samples another key,
# twice, and adds one. The curator takes theirs for Ana, and then for Ben.
# Expected: the weir still has its sample, which everybody had and nobody deleted.
# CONTROL=1: the samples keep their key.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, tag TEXT, jar TEXT);
  INSERT INTO sites VALUES (1, 'weir', ''), (2, 'marsh', ''); INSERT INTO samples VALUES (1, 1, 'S1', 'J1')" ana ben
work office "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9"
work ana "UPDATE sites SET note = 'ana' WHERE id = 1"
work ben "UPDATE sites SET note = 'ben' WHERE id = 1"
[ -n "$CONTROL" ] || for key in tag jar; do
  work office "ALTER TABLE samples DROP PRIMARY KEY; ALTER TABLE samples ADD PRIMARY KEY ($key)"
done
work office "INSERT INTO samples VALUES (2, 1, 'S2', 'J2')"
for branch in $(waiting); do
  quiet office review "$branch"; [ $? = 3 ] || exit 2
  on office resolve --theirs || exit 2
  quiet office sync -m review || exit 2
done
want "the site of S1" "$(ask office "SELECT name FROM samples JOIN sites ON site = sites.id WHERE tag = 'S1'")" weir
