#!/usr/bin/env bash
# O42. Under 0.3.0 Ben tries a photo in a TEXT column on a branch that he never sends, and then attaches it on main, and syncs.
# He upgrades and syncs. It needs $UNFIXED. Right: the photo is on the host. Control: he never tried it on the branch.
. "$(dirname "$0")/../lib.sh"
own_logins
new=$T; T=${UNFIXED:?give a build of 62ddca3f}
guarded_survey ben; save carla "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo TEXT)"; must on ben sync
head -c 50000 /dev/urandom >weir.jpg; attach="INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
triggered && { must on ben branch try; must on ben switch try; edit ben "$attach"; must on ben switch main; }
save ben "INSERT INTO visits VALUES ('weir')"; save ben "$attach"
T=$new
must on carla sync; does ben sync; does ben sync
want "photos on the host" "$(find host -type f -size +40k | wc -l)" 1
