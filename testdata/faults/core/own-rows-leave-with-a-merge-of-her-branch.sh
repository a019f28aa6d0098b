#!/usr/bin/env bash
# K22. Ana merges her own branch, which also has a new sample, and settles a clash. The office has edited that cell again, so all of it waits.
# Expected: her laptop still has her sample. CONTROL=1: the branch has no sample, so she has only decided, and her laptop goes on.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'); CREATE TABLE samples (what TEXT)" ana
quiet ana switch -c side && quiet ana sql "UPDATE sites SET note = 'side'" || exit 2
[ -n "$CONTROL" ] || quiet ana sql "INSERT INTO samples VALUES ('mayfly')" || exit 2
quiet ana commit -m Side && quiet ana switch main || exit 2
work ana "UPDATE sites SET note = 'first'"
quiet ana merge side; quiet ana resolve --theirs && quiet ana commit -m Merge && quiet office sync || exit 2
work office "UPDATE sites SET note = 'office'"
on ana sync; [ $? = 3 ] || exit 2
if [ -n "$CONTROL" ]; then
  want "the note" "$(ask ana "SELECT note FROM sites")" office
else
  want "Ana's samples" "$(ask ana "SELECT what FROM samples")" mayfly
fi
