#!/usr/bin/env bash
# O42. Under 0.3.0 Ben tries a photo in a TEXT column on a branch that he never sends, and then attaches it on main, and syncs.
# He upgrades and syncs. It needs $UNFIXED. Right: the photo is on the host. Control: he never tried it on the branch.
. "$(dirname "$0")/../guards/lib.sh"
new=$T; T=${UNFIXED:?give a build of 62ddca3f}
survey ben; work carla "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo TEXT)"; must ben sync
head -c 50000 /dev/urandom >weir.jpg; attach="INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
trigger && { must ben branch try; must ben switch try; commit ben "$attach"; must ben switch main; }
work ben "INSERT INTO visits VALUES ('weir')"; work ben "$attach"
T=$new
must carla sync; does ben sync; does ben sync
want "photos on the host" "$(find host -type f -size +40k | wc -l)" 1
