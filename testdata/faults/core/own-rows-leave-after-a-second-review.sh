#!/usr/bin/env bash
# K22. Tom commits a new sample on top of a review that Ines has settled differently, so all of it waits. He reviews that, and the
# office edits the same cell before he syncs. All of it waits again.
# Expected: his laptop still has his sample, or the sync doesn't say that it is up to date but for decisions.
# CONTROL=1: he settles the clash with pull, and not with review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'); CREATE TABLE samples (what TEXT)" ana ines tom
work office "UPDATE sites SET note = 'office'"
work ana "UPDATE sites SET note = 'ana'"
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs && quiet tom commit -m Review || exit 2
work tom "INSERT INTO samples VALUES ('mayfly')"
if [ -z "$CONTROL" ]; then quiet tom review; own=--theirs; else quiet tom pull; own=--ours; fi
quiet tom resolve $own && quiet tom commit -m Again || exit 2
work office "UPDATE sites SET note = 'later'"
on tom sync 2>&1 | tee said
grep -q '^saved' said || exit 2
grep -q '^up to date, without the decisions that wait$' said || exit 0
want "Tom's samples" "$(ask tom "SELECT what FROM samples")" mayfly
