#!/usr/bin/env bash
# P54, P55. Ben renumbers count 1 to 14, which clashes with Ana's edit. Mal has that from the stick, and enters a new count 1 and a visit
# before she hears of the hold. She has written over nothing of his. Right: her visit lands. Control: her new count is 4.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; stick ben mal
work ana "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET id = 14 WHERE id = 1"; must ben sync stick; must mal sync stick; held ben sync
id=1; trigger || id=4
commit mal "INSERT INTO counts VALUES ($id, 5); INSERT INTO visits VALUES ('pond')"; does mal sync
look; want "Mal's visit" "$(has fresh pond)" 1
