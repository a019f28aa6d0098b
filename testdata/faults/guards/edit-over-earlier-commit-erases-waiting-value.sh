# G2, P56, P64. Syncs wait whole here. Ben corrects a count to 14, syncs with the crew's stick, and makes one more commit. At home his 14 clashes with
# Ana's 13, and both commits wait. Mal, who is no curator, has the first from the stick. She types 13, and syncs.
# Right: Ben's 14 still waits for a curator. Control: Ben makes no second commit.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; must carla rule hold backlog; must carla sync -m rule
for n in ana ben mal; do must $n sync; done; stick ben mal
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET n = 14 WHERE id = 1"; must ben sync stick; must mal sync stick
trigger && commit ben "INSERT INTO visits VALUES ('later')"
held ben sync
commit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
