#!/usr/bin/env bash
# G25, P54, P77. The stick is a copy of the home's files, and the crew works on the branch lab. Ben changes a cell on the stick, and Carla changes
# it at home. Ana brings that to the stick, and settles the clash with `pull`, as she is advised. Right: her next sync with the stick lands.
# Control: the stick was filled by a sync.
. "$(dirname "$0")/lib.sh"
survey ana ben; must carla branch lab; must carla push origin lab
for n in ana ben; do must $n sync; done
trigger && cp -r host stick
stick ana ben
for n in ana ben carla; do must $n switch lab; done
commit ben "UPDATE counts SET n = 13 WHERE id = 1"; must ben sync stick
work carla "UPDATE counts SET n = 14 WHERE id = 1"
must ana sync; commit ana "INSERT INTO visits VALUES ('pond')"; held ana sync stick
held ana pull stick; must ana resolve --ours; does ana sync stick -m settled; first=$code
does ben sync stick
want "her exit code, and her visit on Ben's laptop" "$first $(has ben pond)" "0 1"
