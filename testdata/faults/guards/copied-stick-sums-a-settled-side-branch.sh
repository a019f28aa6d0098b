#!/usr/bin/env bash
# P54. The stick is a copy of the home's files, and the crew works on the branch lab, under most-rows 2. Ben changes a cell on the stick. Dev changes it at
# home, and two other rows in a later sync. Ana brings that to the stick, and settles the clash with `pull`, as she is advised.
# Right: her next sync with the stick lands. Control: the stick was filled by a sync.
. "$(dirname "$0")/lib.sh"
survey ana ben dev; must carla rule most-rows 2; must carla sync -m rule; must carla branch lab; must carla push origin lab
for n in ana ben dev; do must $n sync; done
trigger && cp -r host stick
stick ana ben
for n in ana ben dev; do must $n switch lab; done
commit ben "UPDATE counts SET n = 13 WHERE id = 1"; must ben sync stick
work dev "UPDATE counts SET n = 14 WHERE id = 1"; work dev "UPDATE counts SET n = 40 WHERE id > 1"
must ana sync; commit ana "INSERT INTO visits VALUES ('pond')"; held ana sync stick
held ana pull stick; must ana resolve --ours; does ana sync stick -m settled
want "her exit code" $code 0
