#!/usr/bin/env bash
# P54, P68; guides/crew.md. Ben changes a cell on the stick, and Carla changes it at home. Ana brings that to the stick, and settles it with
# `pull stick`, as she is advised. Ben syncs with the stick, hears of that, and enters a visit. Ana takes it all home.
# Right: his visit lands, whatever becomes of the cell. Control: he changes another row. SIDE=theirs: she keeps his value.
# BRANCH=lab: the crew works on that branch. RIVAL=ana: the other change is her own, made in camp.
. "$(dirname "$0")/lib.sh"
survey ana ben; must carla branch lab; must carla push origin lab
for n in ana ben; do must $n sync; done
stick ana ben
for n in ana ben carla; do must $n switch "${BRANCH:-main}"; done
id=2; trigger && id=1
commit ben "UPDATE counts SET n = 13 WHERE id = $id"; must ben sync stick
commit "${RIVAL:=carla}" "UPDATE counts SET n = 14 WHERE id = 1"
[ "$RIVAL" = carla ] && { must carla sync; must ana sync; }
commit ana "INSERT INTO visits VALUES ('pond')"
trigger && { held ana sync stick; held ana pull stick; must ana resolve "--${SIDE:-ours}"; }
must ana sync stick -m settled
must ben sync stick; commit ben "INSERT INTO visits VALUES ('weir')"; must ben sync stick
must ana sync stick; does ana sync
must carla sync; want "Ben's later visit" "$(has carla weir)" 1
