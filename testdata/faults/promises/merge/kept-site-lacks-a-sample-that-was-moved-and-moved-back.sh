#!/usr/bin/env bash
# A195. Ben moves a sample away from the weir, and Cy moves it back. Ann, who has heard of neither, deletes the weir, which lands.
# The office keeps it for Ben's edit. Right: the sample is back. Control: Ben has heard of Cy's move.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann ben cy
save ben "UPDATE samples SET site = 'B'"
hears cy; save cy "UPDATE samples SET site = 'A'"
triggered || hears ben
save ann "DELETE FROM sites WHERE code = 'A'"
clash ben "UPDATE sites SET depth = 3 WHERE code = 'A'"; answers theirs
want "the samples" "$(ask office "SELECT label || ' ' || site FROM samples")" "S1 A"
