#!/usr/bin/env bash
# A131. As settled-clash-sums-the-crews-syncs, under `hold backlog`. Each of the three syncs on the stick changes one count.
# Ana settles that with `pull stick`, and takes it all home. Right: the other two counts land. Control: Carla changes no count, so nothing is settled.
. "$(dirname "$0")/lib.sh"
survey ana ben mal; must carla rule most-rows 1; must carla rule hold backlog; must carla sync -m rule
for n in ana ben mal; do must $n sync; done; stick ana ben mal
id=0
for n in ben mal ben; do must $n sync stick; commit $n "UPDATE counts SET n = n + 1 WHERE id = $((++id))"; must $n sync stick; done
trigger && work carla "UPDATE counts SET n = 14 WHERE id = 1"
must ana sync; commit ana "INSERT INTO visits VALUES ('pond')"
trigger && { held ana sync stick; held ana pull stick; must ana resolve --ours; }
must ana sync stick -m settled; does ana sync
look; want "the other counts" "$(ask fresh "SELECT n FROM counts WHERE id > 1")" "21 31"
