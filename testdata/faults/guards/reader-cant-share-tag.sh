#!/usr/bin/env bash
# G20. Lee has joined by invitation, and has committed nothing. He shares a tag, pushes a branch and deletes it again.
# Right: all three work. Control: he has landed a row on main.
. "$(dirname "$0")/lib.sh"
survey ana
invite carla lee
trigger || work lee "INSERT INTO visits VALUES ('on main')"
must lee sync; must lee tag v1; must lee branch try
does lee push origin v1
does lee push origin try
does lee push --delete origin try
