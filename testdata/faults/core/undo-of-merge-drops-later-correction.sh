#!/usr/bin/env bash
# The office enters a sample twice, and marks a site wet by a slip. Ana pulls that, deletes the double, makes the site dry
# again, and commits. She then takes back her last two commits, of which the older is the pull's merge.
# `undo` "keeps its changes uncommitted" (docs/history.md), or refuses a merge on which later changes rest.
# Right: it refuses, or her corrections are in the survey after her next sync. The control marks the site damp instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'dry'), (2, '');
  CREATE TABLE samples (label TEXT PRIMARY KEY); INSERT INTO samples VALUES ('S1')" ana
work office "INSERT INTO samples VALUES ('S1 again'); UPDATE sites SET note = 'wet' WHERE id = 1" || exit 2
quiet ana sql "UPDATE sites SET note = 'ford' WHERE id = 2" && quiet ana commit -m Monday && quiet ana pull || exit 2
note=dry; [ -n "${CONTROL:-}" ] && note=damp
quiet ana sql "DELETE FROM samples WHERE label = 'S1 again'; UPDATE sites SET note = '$note' WHERE id = 1" || exit 2
quiet ana commit -m "Two slips" || exit 2
on ana undo 2
quiet ana sync -m "Two slips" && quiet office sync || exit 2
want "the samples and the note" "$(ask office "SELECT label FROM samples") / $(ask office "SELECT note FROM sites WHERE id = 1")" "S1 / $note"
