#!/usr/bin/env bash
# Ben writes a note about the weir, and that lands. Cy has renumbered the weir, and waits. The curator keeps ours, which is Ben's row.
# Right: Ben isn't told that the row was brought back, since it never left. Control: Cy changes the note instead.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (3, 'weir', NULL)" ben cy
save ben "UPDATE sites SET note = 'wet'"
if triggered; then clash cy "UPDATE sites SET id = 5"; else clash cy "UPDATE sites SET note = 'dry'"; fi
exits 3 on office review; finish office ours; must on office sync -m review
does ben sync
given "the sites" "$(ask ben "SELECT * FROM sites")" 3,weir,wet
! grep -q 'brought back' <<<"$said" || wrong "he is told that the row was brought back"
