#!/usr/bin/env bash
# P56, P63, P68. Ben changes a count and the locked table on the stick, and Carla changes that count at home. Ana settles the count with `pull stick`,
# enters a visit, and goes home. Right: her visit lands, and his locked change waits under his name. Control: he changes another count.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben; stick ana ben
id=2; triggered && id=1
edit ben "UPDATE counts SET n = 13 WHERE id = $id; UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on ben sync stick
save carla "UPDATE counts SET n = 14 WHERE id = 1"; must on ana sync
edit ana "INSERT INTO visits VALUES ('pond')"
triggered && { exits 3 on ana sync stick; exits 3 on ana pull stick; must on ana resolve --ours; }
must on ana sync stick -m settled; does ana sync
look_fresh; want "her visit, and the newt's note" "$(has fresh pond) $(ask fresh "SELECT note FROM species WHERE name = 'newt'")" "1 a"
want "who waits" "$(ask fresh "SELECT DISTINCT author FROM trail_held")" "ben <ben@example.org>"
does carla sync; does carla verify --merges; calm carla ana
