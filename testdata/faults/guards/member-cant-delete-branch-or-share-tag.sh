#!/usr/bin/env bash
# G20. Lee has joined by invitation, and all his work is on the shared branch lab, where it lands under his name. He pushes a branch, deletes it again,
# and shares a tag. Right: both work, at the latest after the sync that a refusal advises. Control: he has also landed a row on main.
. "$(dirname "$0")/lib.sh"
survey ana; must carla branch lab; must carla push origin lab
invite carla lee
trigger || work lee "INSERT INTO visits VALUES ('on main')"
must lee switch lab; work lee "INSERT INTO visits VALUES ('lee')"; must carla sync; must lee sync
must lee branch try; must lee push origin try; must lee tag v1
may lee push --delete origin try || { must lee sync; does lee push --delete origin try; }
does lee push origin v1
