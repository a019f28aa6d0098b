#!/usr/bin/env bash
# G37, P54, P55. Ben renumbers count 1 to 14, which is held. Mal has that from the stick, gives count 2 the free key, and enters a visit.
# She wrote over nothing of his. Right: her visit lands. Control: she gives count 2 the key 15.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal; stick ben mal
save carla "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET id = 14, n = 11 WHERE id = 1"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
key=15; triggered && key=1
edit mal "UPDATE counts SET id = $key WHERE id = 2; INSERT INTO visits VALUES ('pond')"; does mal sync
look_fresh; want "Mal's visit" "$(has fresh pond)" 1
