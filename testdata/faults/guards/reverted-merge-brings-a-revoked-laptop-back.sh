#!/usr/bin/env bash
# Carla merges main, where Mal has been revoked, into lab. She reverts that merge for its counts, and later merges lab into main.
# Right: Mal stays revoked. In the control she reverts nothing.
. "$(dirname "$0")/lib.sh"
survey mal
must carla branch lab; must carla members revoke mal@example.org; work carla "UPDATE counts SET n = 13 WHERE id = 1"
must carla switch lab; commit carla "UPDATE counts SET n = 21 WHERE id = 2"; must carla merge main
trigger && must carla revert HEAD --mainline 1
must carla switch main; does carla merge lab; does carla sync
look
want "Mal's state" "$(ask fresh "SELECT state FROM trail_members WHERE email = 'mal@example.org'")" revoked
want "the counts" "$(ask fresh "SELECT n FROM counts ORDER BY id")" "$(trigger && echo 12 || echo 13) 21 30"
