#!/usr/bin/env bash
# Ana's count lands, and Carla rejects Ben's rival one. Under 0.4.0, Lou merges main into lab, and his sync waits.
# Right: trail_held doesn't list Ana's count under Carla's name. In the control Ben writes nothing.
. "$(dirname "$0")/../lib.sh"
own_logins
new=$T T=${OLD4:?give the path of 0.4.0}
guarded_survey ana ben lou
must on carla branch lab; must on carla push origin lab; must on lou sync
save ana "UPDATE counts SET n = 21 WHERE id = 2"
if triggered; then
  edit ben "UPDATE counts SET n = 22 WHERE id = 2"; exits 3 on ben sync
  must on carla sync; must on carla review --reject "$(reviews carla)" -m no
fi
must on carla switch lab; save carla "UPDATE counts SET n = 13 WHERE id = 1"
must on lou switch lab; must on lou pull origin main; edit lou "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on lou sync
T=$new
want "who wrote the count that waits" "$(ask lou "SELECT author FROM trail_held WHERE row_key = '[2]'")" "ana <ana@example.org>"
