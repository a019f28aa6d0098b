#!/usr/bin/env bash
# Under 0.4.0, Lou merges main into lab, and Carla rejects that sync. Main has Ana's key and Mal's revocation by then.
# After the upgrade she merges lab into main, and answers theirs in bulk. Right: the members stay as they were.
# In the control Lou doesn't merge main.
. "$(dirname "$0")/../lib.sh"
own_logins
new=$T T=${OLD4:?give the path of 0.4.0}
guarded_survey lou mal
must on carla branch lab; must on carla push origin lab; must on lou sync; must on lou switch lab
invite carla ana; save ana "INSERT INTO visits VALUES ('ana')"; must on carla sync; must on carla members revoke mal@example.org
must on carla switch lab; save carla "UPDATE counts SET n = 13 WHERE id = 1"
triggered && must on lou pull origin main
edit lou "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on lou sync
must on carla sync; must on carla review --reject "$(reviews carla)" -m no; must on carla sync; must on carla switch main; must on carla sync

T=$new
on carla pull origin lab
on carla sql "UPDATE trail_conflicts SET take = 'theirs'"
on carla resolve --theirs
on carla resolve --ours
does carla sync -m "Merge lab"
edit mal "INSERT INTO visits VALUES ('after the revocation')"; may mal sync
look_fresh
want "Ana's and Mal's states" "$(ask fresh "SELECT state FROM trail_members WHERE email IN ('ana@example.org', 'mal@example.org') ORDER BY email")" "active revoked"
want "the revoked laptop's visits" "$(has fresh "after the revocation")" 0
