#!/usr/bin/env bash
# P54, P55. Ben renumbers count 1 to 14, which clashes with Ana's edit. Mal has that from the stick, and enters a new count 1 and a visit
# before she hears of the hold. She has written over nothing of his. Right: her visit lands. Control: her new count is 4.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET id = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
id=1; triggered || id=4
edit mal "INSERT INTO counts VALUES ($id, 5); INSERT INTO visits VALUES ('pond')"; does mal sync
look_fresh; want "Mal's visit" "$(has fresh pond)" 1
