#!/usr/bin/env bash
# A362. Ana adds the column depth, and enters visit 4. Ben, who lacks that column, enters visit 4 too.
# She corrects her depth before she has heard of his row. Right (model-labelled): it lands, as he never wrote a depth. Control: he syncs last.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT)" ana ben
save ana "ALTER TABLE visits ADD COLUMN depth INTEGER; INSERT INTO visits VALUES (4, 'weir', 1)"
edit ben "INSERT INTO visits VALUES (4, 'weir')"
! triggered || must on ben sync
edit ana "UPDATE visits SET depth = 2"; does ana sync; does ben sync; must on office sync
if held office; then step office review; on office conflicts; wrong "her correction waits"; fi
want "the visit" "$(ask office "SELECT * FROM visits")" 4,weir,2
