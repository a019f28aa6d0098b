#!/usr/bin/env bash
# G2, P56. Ben's 14 clashes with Ana's 13 at home. Mal has typed 13 too, pulls the stick, and keeps hers. Right: Ben's 14 still waits for
# a curator. Control: she takes his.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; stick ben mal
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET n = 14 WHERE id = 1"; must ben sync stick; held ben sync
commit mal "UPDATE counts SET n = 13 WHERE id = 1"; held mal pull stick
side=ours; trigger || side=theirs
must mal resolve --$side; must mal commit -m merge; may mal sync
does ben sync
look; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE branch LIKE 'review/ben-%' AND held LIKE '%14%'")" 1
