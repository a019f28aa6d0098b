#!/usr/bin/env bash
# Carla merges main, where Mal has been revoked, into lab. She reverts that merge for its counts, and later merges lab into main.
# Right: Mal stays revoked. In the control she reverts nothing.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal
must on carla branch lab; must on carla members revoke mal@example.org; save carla "UPDATE counts SET n = 13 WHERE id = 1"
must on carla switch lab; edit carla "UPDATE counts SET n = 21 WHERE id = 2"; must on carla merge main
triggered && must on carla revert HEAD --mainline 1
must on carla switch main; does carla merge lab; does carla sync
look_fresh
want "Mal's state" "$(ask fresh "SELECT state FROM trail_members WHERE email = 'mal@example.org'")" revoked
want "the counts" "$(ask fresh "SELECT n FROM counts ORDER BY id")" "$(triggered && echo 12 || echo 13) 21 30"
