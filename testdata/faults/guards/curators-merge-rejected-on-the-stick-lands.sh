#!/usr/bin/env bash
# P62, P57; review.md: "If her work is only on the stick, it goes home inside the rejection, and none of it lands."
# Carla changes a count, adds a visit, and merges Mal's change from the stick by hand. Ben has meanwhile changed that count on the stick, so her sync waits there.
# Dev, the other curator, rejects it on the stick, as 0.4.0 ($OLD4) let him. He upgrades, and takes the stick's work home.
# Right: Carla's visit stays out of main, and the count is Ben's. Control: she uses `pull stick` in place of the merge by hand.
. "$(dirname "$0")/../lib.sh"
own_logins
new=$T T=${OLD4:?give a build of 7b87ae2c}
CURATORS=carla@example.org,dev@example.org guarded_survey dev mal ben; stick carla dev mal ben
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick
edit carla "UPDATE counts SET n = 999 WHERE id = 1; INSERT INTO visits VALUES ('wrong river')"
if triggered; then must on carla fetch stick; must on carla merge stick/main; else must on carla pull stick; fi
edit ben "UPDATE counts SET n = 15 WHERE id = 1"; must on ben sync stick
exits 3 on carla sync stick
must on dev sync stick; must on dev review --list --remote stick; branch=$(grep -o '^review/[^ ]*' <<<"$said")
must on dev review --remote stick --reject "$branch" -m "wrong river"; must on dev sync stick
given "the count on the stick" "$(ask dev "SELECT n FROM counts WHERE id = 1")" 15
T=$new; does dev sync
look_fresh; want "the rejected visit and the count on main" "$(has fresh 'wrong river') $(ask fresh "SELECT n FROM counts WHERE id = 1")" "0 15"
