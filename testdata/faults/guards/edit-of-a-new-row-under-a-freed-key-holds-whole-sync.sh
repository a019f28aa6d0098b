#!/usr/bin/env bash
# G37, P54. Ben renumbers count 1 to 14, which is held. Mal has that from the stick. She enters a new count 1, corrects it in a second
# commit, and adds a visit. Right: her visit lands. Eve also enters one and deletes Ben's count. Her visit lands too, and his count still waits.
# Control: their new counts are 4.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal eve; stick ben mal eve
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET id = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick; must on eve sync stick; exits 3 on ben sync
id=1; triggered || id=4
edit eve "INSERT INTO counts VALUES ($id, 7)"; edit eve "DELETE FROM counts WHERE id = 14; INSERT INTO visits VALUES ('weir')"; does eve sync
edit mal "INSERT INTO counts VALUES ($id, 5)"; edit mal "UPDATE counts SET n = 6 WHERE id = $id; INSERT INTO visits VALUES ('pond')"; does mal sync
look_fresh; want "Mal's visit, and Eve's" "$(has fresh pond) $(has fresh weir)" "1 1"
want "Ben's held count" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE branch LIKE 'review/ben-%' AND held LIKE '%14%'")" 1
