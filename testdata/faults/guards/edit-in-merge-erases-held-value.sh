# G2, P56, P64. Ben corrects a count to 14 on the crew's stick. At home it clashes with Ana's 13, and waits. Mal, who is no curator and has not heard of that,
# pulls the stick, and has a clash with Ben in another row. She settles that, types 13 over his 14, and syncs. Right: Ben's 14 still waits for a curator.
# Control: she commits the merge before she types 13.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1; UPDATE counts SET n = 21 WHERE id = 2"; must on ben sync stick; exits 3 on ben sync
edit mal "UPDATE counts SET n = 22 WHERE id = 2"; exits 3 on mal pull stick; must on mal resolve --theirs
triggered || must on mal commit -m merge
edit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
