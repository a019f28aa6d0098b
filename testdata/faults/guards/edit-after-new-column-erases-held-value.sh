# G2, P56, P64. Ben corrects a count to 14, and Mal gets that from the crew's stick. At home it clashes with Ana's 13, and waits. Carla, the curator, adds a
# column in camp. Mal, who is no curator and has not heard of the hold, types 13 and syncs. Right: Ben's 14 still waits. Control: no column is added.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; must on carla sync; stick ben mal carla
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; exits 3 on ben sync
if triggered; then edit carla "ALTER TABLE counts ADD COLUMN note TEXT"; fi
must on carla sync stick; must on mal sync stick
edit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
