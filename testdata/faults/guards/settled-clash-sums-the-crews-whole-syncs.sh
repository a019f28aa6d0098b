#!/usr/bin/env bash
# A131. As settled-clash-sums-the-crews-syncs, under `hold backlog`. Each of the three syncs on the stick changes one count.
# Ana settles that with `pull stick`, and takes it all home. Right: the other two counts land. Control: Carla changes no count, so nothing is settled.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; must on carla rule most-rows 1; must on carla rule hold backlog; must on carla sync -m rule
for n in ana ben mal; do must on $n sync; done; stick ana ben mal
id=0
for n in ben mal ben; do must on $n sync stick; edit $n "UPDATE counts SET n = n + 1 WHERE id = $((++id))"; must on $n sync stick; done
triggered && save carla "UPDATE counts SET n = 14 WHERE id = 1"
must on ana sync; edit ana "INSERT INTO visits VALUES ('pond')"
triggered && { exits 3 on ana sync stick; exits 3 on ana pull stick; must on ana resolve --ours; }
must on ana sync stick -m settled; does ana sync
look_fresh; want "the other counts" "$(ask fresh "SELECT n FROM counts WHERE id > 1")" "21 31"
