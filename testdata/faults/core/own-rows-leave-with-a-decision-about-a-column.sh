#!/usr/bin/env bash
# Ines and Tom settle a clash over a column's name differently. Tom also enters a new site while his review is open. His sync waits whole.
# Expected: his laptop still has his site, or the sync doesn't say that it is up to date but for decisions.
# CONTROL=1: the clash is over a cell.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT, n INTEGER); INSERT INTO sites VALUES (1, 'a', 0)" ana ines tom
if [ -z "${CONTROL:-}" ]; then
  work office "ALTER TABLE sites RENAME COLUMN n TO count"; work ana "ALTER TABLE sites RENAME COLUMN n TO seen"
else
  work office "UPDATE sites SET note = 'office'"; work ana "UPDATE sites SET note = 'ana'"
fi
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
quiet tom sql "INSERT INTO sites (id, note) VALUES (9, 'weir')" || exit 2
on tom sync -m "A day's work" 2>&1 | tee said
grep -q '^saved' said || exit 2
grep -q '^up to date, without the decisions that wait$' said || exit 0
want "Tom's new site" "$(ask tom "SELECT note FROM sites WHERE id = 9")" weir
