#!/usr/bin/env bash
# G2, P56, P64. Ben corrects a count to 14, and Mal gets that from the crew's stick. At home it clashes with Ana's 13, and waits. Mal, who is no curator
# and has not heard of that, types 13 (or $TYPED) and syncs. Right: Ben's 14 still waits for a curator. Control: she edits another row.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
if triggered; then row=1; else row=2; fi
edit mal "UPDATE counts SET n = ${TYPED:-13} WHERE id = $row"; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
