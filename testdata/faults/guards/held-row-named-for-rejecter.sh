#!/usr/bin/env bash
# Ana's count lands, and Carla rejects Ben's rival one. Under 0.4.0, Lou merges main into lab, and his sync waits.
# Right: trail_held doesn't list Ana's count under Carla's name. In the control Ben writes nothing.
. "$(dirname "$0")/lib.sh"
new=$T T=${OLD4:?give the path of 0.4.0}
survey ana ben lou
must carla branch lab; must carla push origin lab; must lou sync
work ana "UPDATE counts SET n = 21 WHERE id = 2"
if trigger; then
  commit ben "UPDATE counts SET n = 22 WHERE id = 2"; held ben sync
  must carla sync; must carla review --reject "$(reviews carla)" -m no
fi
must carla switch lab; work carla "UPDATE counts SET n = 13 WHERE id = 1"
must lou switch lab; must lou pull origin main; commit lou "UPDATE counts SET n = 14 WHERE id = 1"; held lou sync
T=$new
want "who wrote the count that waits" "$(ask lou "SELECT author FROM trail_held WHERE row_key = '[2]'")" "ana <ana@example.org>"
