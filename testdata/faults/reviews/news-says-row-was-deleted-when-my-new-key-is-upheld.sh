#!/usr/bin/env bash
# Ana makes the weir site 5, and that lands. Ben's note about it waits, and the curator keeps ours, which is Ana's row.
# Right: Ana isn't told that the row was deleted, since it is there as she left it. Control: Ana changes the note instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (3, 'weir', NULL)" ana ben
if triggered; then save ana "UPDATE sites SET id = 5"; else save ana "UPDATE sites SET note = 'dry'"; fi
clash ben "UPDATE sites SET note = 'wet'"
exits 3 on office review; finish office ours; must on office sync -m review
does ana sync
given "the sites" "$(ask ana "SELECT name FROM sites")" weir
! grep -q 'deleted the row' <<<"$said" || wrong "she is told that the row was deleted"
