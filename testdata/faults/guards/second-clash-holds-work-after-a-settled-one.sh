#!/usr/bin/env bash
# P54, P55. Ben changes two counts on the stick, and Carla changes the first at home. Ana settles that on the stick, and Ben then enters a visit.
# Carla changes the second count too, before Ana takes it all home. Right: only the second count waits, and his visit lands. Control: Carla changes a third count.
. "$(dirname "$0")/lib.sh"
survey ana ben; stick ana ben
commit ben "UPDATE counts SET n = n + 1 WHERE id IN (1, 2)"; must ben sync stick
work carla "UPDATE counts SET n = 14 WHERE id = 1"; must ana sync
commit ana "INSERT INTO visits VALUES ('pond')"; held ana sync stick; held ana pull stick; must ana resolve --ours; must ana sync stick -m settled
must ben sync stick; commit ben "INSERT INTO visits VALUES ('weir')"; must ben sync stick
id=3; trigger && id=2
work carla "UPDATE counts SET n = 99 WHERE id = $id"
must ana sync stick; does ana sync
look; want "Ben's later visit" "$(has fresh weir)" 1
