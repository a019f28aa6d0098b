#!/usr/bin/env bash
# G37, P54. Ben renumbers count 1 to 14, which is held. Mal has that from the stick. She enters a new count 1, corrects it in a second
# commit, and adds a visit. Right: her visit lands. Eve also enters one and deletes Ben's count. Her visit lands too, and his count still waits.
# Control: their new counts are 4.
. "$(dirname "$0")/lib.sh"
survey ana ben mal eve; stick ben mal eve
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET id = 14 WHERE id = 1"; must ben sync stick; must mal sync stick; must eve sync stick; held ben sync
id=1; trigger || id=4
commit eve "INSERT INTO counts VALUES ($id, 7)"; commit eve "DELETE FROM counts WHERE id = 14; INSERT INTO visits VALUES ('weir')"; does eve sync
commit mal "INSERT INTO counts VALUES ($id, 5)"; commit mal "UPDATE counts SET n = 6 WHERE id = $id; INSERT INTO visits VALUES ('pond')"; does mal sync
look; want "Mal's visit, and Eve's" "$(has fresh pond) $(has fresh weir)" "1 1"
want "Ben's held count" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE branch LIKE 'review/ben-%' AND held LIKE '%14%'")" 1
