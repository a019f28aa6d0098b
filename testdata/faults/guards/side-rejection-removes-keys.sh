#!/usr/bin/env bash
# Under 0.4.0, Lou merges main into lab, and Carla rejects that sync. Main has Ana's key and Mal's revocation by then.
# After the upgrade she merges lab into main, and answers theirs in bulk. Right: the members stay as they were.
# In the control Lou doesn't merge main.
. "$(dirname "$0")/lib.sh"
new=$T T=${OLD4:?give the path of 0.4.0}
survey lou mal
must carla branch lab; must carla push origin lab; must lou sync; must lou switch lab
invite carla ana; work ana "INSERT INTO visits VALUES ('ana')"; must carla sync; must carla members revoke mal@example.org
must carla switch lab; work carla "UPDATE counts SET n = 13 WHERE id = 1"
trigger && must lou pull origin main
commit lou "UPDATE counts SET n = 14 WHERE id = 1"; held lou sync
must carla sync; must carla review --reject "$(reviews carla)" -m no; must carla sync; must carla switch main; must carla sync

T=$new
on carla pull origin lab
on carla sql "UPDATE trail_conflicts SET take = 'theirs'"
on carla resolve --theirs
on carla resolve --ours
does carla sync -m "Merge lab"
commit mal "INSERT INTO visits VALUES ('after the revocation')"; may mal sync
look
want "Ana's and Mal's states" "$(ask fresh "SELECT state FROM trail_members WHERE email IN ('ana@example.org', 'mal@example.org') ORDER BY email")" "active revoked"
want "the revoked laptop's visits" "$(has fresh "after the revocation")" 0
