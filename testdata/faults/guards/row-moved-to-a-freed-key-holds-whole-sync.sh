#!/usr/bin/env bash
# G37, P54, P55. Ben renumbers count 1 to 14, which is held. Mal has that from the stick, gives count 2 the free key, and enters a visit.
# She wrote over nothing of his. Right: her visit lands. Control: she gives count 2 the key 15.
. "$(dirname "$0")/lib.sh"
survey ben mal; stick ben mal
work carla "UPDATE counts SET n = 13 WHERE id = 1"
commit ben "UPDATE counts SET id = 14, n = 11 WHERE id = 1"; must ben sync stick; must mal sync stick; held ben sync
key=15; trigger && key=1
commit mal "UPDATE counts SET id = $key WHERE id = 2; INSERT INTO visits VALUES ('pond')"; does mal sync
look; want "Mal's visit" "$(has fresh pond)" 1
