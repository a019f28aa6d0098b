#!/usr/bin/env bash
# G20. Lee has joined by invitation, and all his work is on the shared branch lab, where it lands under his name. He pushes a branch, deletes it again,
# and shares a tag. Right: both work, at the latest after the sync that a refusal advises. Control: he has also landed a row on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana; must on carla branch lab; must on carla push origin lab
invite carla lee
triggered || save lee "INSERT INTO visits VALUES ('on main')"
must on lee switch lab; save lee "INSERT INTO visits VALUES ('lee')"; must on carla sync; must on lee sync
must on lee branch try; must on lee push origin try; must on lee tag v1
may lee push --delete origin try || { must on lee sync; does lee push --delete origin try; }
does lee push origin v1
