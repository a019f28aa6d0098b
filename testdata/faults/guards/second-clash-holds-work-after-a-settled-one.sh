#!/usr/bin/env bash
# P54, P55. Ben changes two counts on the stick, and Carla changes the first at home. Ana settles that on the stick, and Ben then enters a visit.
# Carla changes the second count too, before Ana takes it all home. Right: only the second count waits, and his visit lands. Control: Carla changes a third count.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben; stick ana ben
edit ben "UPDATE counts SET n = n + 1 WHERE id IN (1, 2)"; must on ben sync stick
save carla "UPDATE counts SET n = 14 WHERE id = 1"; must on ana sync
edit ana "INSERT INTO visits VALUES ('pond')"; exits 3 on ana sync stick; exits 3 on ana pull stick; must on ana resolve --ours; must on ana sync stick -m settled
must on ben sync stick; edit ben "INSERT INTO visits VALUES ('weir')"; must on ben sync stick
id=3; triggered && id=2
save carla "UPDATE counts SET n = 99 WHERE id = $id"
must on ana sync stick; does ana sync
look_fresh; want "Ben's later visit" "$(has fresh weir)" 1
