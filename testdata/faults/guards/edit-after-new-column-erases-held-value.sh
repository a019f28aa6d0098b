# G2, P56, P64. Ben corrects a count to 14, and Mal gets that from the crew's stick. At home it clashes with Ana's 13, and waits. Carla, the curator, adds a
# column in camp. Mal, who is no curator and has not heard of the hold, types 13 and syncs. Right: Ben's 14 still waits. Control: no column is added.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; must carla sync; stick ben mal carla
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET n = 14 WHERE id = 1"; must ben sync stick; held ben sync
if trigger; then commit carla "ALTER TABLE counts ADD COLUMN note TEXT"; fi
must carla sync stick; must mal sync stick
commit mal "UPDATE counts SET n = 13 WHERE id = 1"; may mal sync
does ben sync
look; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
