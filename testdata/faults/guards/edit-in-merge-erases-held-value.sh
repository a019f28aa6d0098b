# G2, P56, P64. Ben corrects a count to 14 on the crew's stick. At home it clashes with Ana's 13, and waits. Mal, who is no curator and has not heard of that,
# pulls the stick, and has a clash with Ben in another row. She settles that, types 13 over his 14, and syncs. Right: Ben's 14 still waits for a curator.
# Control: she commits the merge before she types 13.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; stick ben mal
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET n = 14 WHERE id = 1; UPDATE counts SET n = 21 WHERE id = 2"; must ben sync stick; held ben sync
commit mal "UPDATE counts SET n = 22 WHERE id = 2"; held mal pull stick; must mal resolve --theirs
trigger || must mal commit -m merge
commit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
