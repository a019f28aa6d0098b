#!/usr/bin/env bash
# G20. Lee has joined by invitation, and has committed nothing. He shares a tag, pushes a branch and deletes it again.
# Right: all three work. Control: he has landed a row on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana
invite carla lee
triggered || save lee "INSERT INTO visits VALUES ('on main')"
must on lee sync; must on lee tag v1; must on lee branch try
does lee push origin v1
does lee push origin try
does lee push --delete origin try
