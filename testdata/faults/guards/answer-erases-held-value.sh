#!/usr/bin/env bash
# G2, P56. Ben's 14 clashes with Ana's 13 at home. Mal has typed 13 too, pulls the stick, and keeps hers. Right: Ben's 14 still waits for
# a curator. Control: she takes his.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; exits 3 on ben sync
edit mal "UPDATE counts SET n = 13 WHERE id = 1"; exits 3 on mal pull stick
side=ours; triggered || side=theirs
must on mal resolve --$side; must on mal commit -m merge; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE branch LIKE 'review/ben-%' AND held LIKE '%14%'")" 1
