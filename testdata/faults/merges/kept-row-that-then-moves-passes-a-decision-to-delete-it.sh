#!/usr/bin/env bash
# The office deletes the weir, while Ana and Ben each edit it. Ana answers her clash by keeping it, and then renumbers it.
# Ben answers his by deleting it. The two decisions differ, so the second to sync must wait. Control: she doesn't renumber it.
. "$(dirname "$0")/../lib.sh"
for order in "ana ben" "ben ana"; do
  for his in "id = 3" "note = 'ben'"; do
    afresh
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)" ana ben
    send office "DELETE FROM sites WHERE id = 1"
    edit ana "UPDATE sites SET note = 'ana' WHERE id = 1"
    clashing ana pull; must on ana resolve --ours; must on ana commit -m keep
    edit ana "UPDATE sites SET $(pick "id = 3" "name = 'old weir'") WHERE id = 1"
    edit ben "UPDATE sites SET $his WHERE id = 1"
    clashing ben pull; must on ben resolve --theirs; must on ben commit -m delete
    must on "${order% *}" sync
    has_to_wait "${order#* }" "SELECT * FROM sites"
  done
done
