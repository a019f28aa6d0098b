# G2, P56, P64. Syncs wait whole here. Ben corrects a count to 14, syncs with the crew's stick, and makes one more commit. At home his 14 clashes with
# Ana's 13, and both commits wait. Mal, who is no curator, has the first from the stick. She types 13, and syncs.
# Right: Ben's 14 still waits for a curator. Control: Ben makes no second commit.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; must on carla rule hold backlog; must on carla sync -m rule
for n in ana ben mal; do must on $n sync; done; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick
triggered && edit ben "INSERT INTO visits VALUES ('later')"
exits 3 on ben sync
edit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
