#!/usr/bin/env bash
# P54, P68; guides/crew.md. Ben changes a cell on the stick, and Carla changes it at home. Ana brings that to the stick, and settles it with
# `pull stick`, as she is advised. Ben syncs with the stick, hears of that, and enters a visit. Ana takes it all home.
# Right: his visit lands, whatever becomes of the cell. Control: he changes another row. SIDE=theirs: she keeps his value.
# BRANCH=lab: the crew works on that branch. RIVAL=ana: the other change is her own, made in camp.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben; must on carla branch lab; must on carla push origin lab
for n in ana ben; do must on $n sync; done
stick ana ben
for n in ana ben carla; do must on $n switch "${BRANCH:-main}"; done
id=2; triggered && id=1
edit ben "UPDATE counts SET n = 13 WHERE id = $id"; must on ben sync stick
edit "${RIVAL:=carla}" "UPDATE counts SET n = 14 WHERE id = 1"
[ "$RIVAL" = carla ] && { must on carla sync; must on ana sync; }
edit ana "INSERT INTO visits VALUES ('pond')"
triggered && { exits 3 on ana sync stick; exits 3 on ana pull stick; must on ana resolve "--${SIDE:-ours}"; }
must on ana sync stick -m settled
must on ben sync stick; edit ben "INSERT INTO visits VALUES ('weir')"; must on ben sync stick
must on ana sync stick; does ana sync
must on carla sync; want "Ben's later visit" "$(has carla weir)" 1
