#!/usr/bin/env bash
# K22. Ines and Tom settle one clash differently. Tom also enters a new sample while his review is open. His sync waits whole.
# Expected: his laptop still has his sample, or the sync doesn't say that it is up to date but for decisions.
# CONTROL=1: he enters the sample after he has committed the review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'); CREATE TABLE samples (what TEXT)" ana ines tom
work office "UPDATE sites SET note = 'office'"
work ana "UPDATE sites SET note = 'ana'"
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
[ -z "$CONTROL" ] || quiet tom commit -m Review || exit 2
quiet tom sql "INSERT INTO samples VALUES ('mayfly')" || exit 2
on tom sync -m "A day's work" 2>&1 | tee said
grep -q '^saved' said || exit 2
grep -q '^up to date, without the decisions that wait$' said || exit 0
want "Tom's samples" "$(ask tom "SELECT what FROM samples")" mayfly
