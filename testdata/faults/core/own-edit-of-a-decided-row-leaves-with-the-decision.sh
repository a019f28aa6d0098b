#!/usr/bin/env bash
# K22. Ines and Tom settle a clash in a site's note differently. Tom also enters that site's depth while his review is open. His sync waits whole.
# Expected: his laptop still has the depth, or the sync doesn't say that it is up to date but for decisions.
# CONTROL=1: the depth is another site's.
. "$(dirname "$0")/../lib.sh"
site=1; [ -z "$CONTROL" ] || site=2
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT, depth INTEGER); INSERT INTO sites VALUES (1, 'a', NULL), (2, 'b', NULL)" ana ines tom
work office "UPDATE sites SET note = 'office' WHERE id = 1"
work ana "UPDATE sites SET note = 'ana' WHERE id = 1"
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
quiet tom sql "UPDATE sites SET depth = 7 WHERE id = $site" || exit 2
on tom sync -m "A day's work" 2>&1 | tee said
grep -q '^saved' said || exit 2
grep -q '^up to date, without the decisions that wait$' said || exit 0
want "Tom's depth" "$(ask tom "SELECT depth FROM sites WHERE id = $site")" 7
