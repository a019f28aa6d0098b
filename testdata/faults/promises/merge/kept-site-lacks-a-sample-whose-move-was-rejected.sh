#!/usr/bin/env bash
# A194. Ben moves a sample away from the weir, and Cy gets that by a stick. Ann deletes the weir. The office rejects Ben's work,
# and keeps the weir for Cy's edit. Right: the sample is back at the weir. Control: Cy doesn't get the move.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann ben cy
for n in ben cy; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
save ben "UPDATE samples SET site = 'B'" stick
! triggered || must on cy sync stick
save ann "DELETE FROM sites WHERE code = 'A'"
exits 3 on ben sync; hears office
branch=$(ask office "SELECT name FROM trail_branches WHERE name LIKE '%review/%'")
must on office review --reject "${branch#origin/}" -m "it was taken at the weir"; hears office
clash cy "UPDATE sites SET depth = 3 WHERE code = 'A'"; answers theirs
want "the samples" "$(ask office "SELECT label || ' ' || site FROM samples")" "S1 A"
