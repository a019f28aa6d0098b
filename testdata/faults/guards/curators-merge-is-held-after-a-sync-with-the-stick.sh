#!/usr/bin/env bash
# P54; review.md: "her `merge stick/main` accepts the stick's work". Carla merges Mal's change to a locked table from the stick by hand, syncs with
# the stick, and then with the home. Right: it lands. Control: she doesn't sync with the stick.
# CASE=later: she only fetches the stick, after Mal has left a visit there. CASE=carried: Mal takes the stick's work home, with her merge in it.
. "$(dirname "$0")/lib.sh"
survey mal; stick carla mal
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
must carla fetch stick; must carla merge stick/main
trigger && case ${CASE:-} in
  later) commit mal "INSERT INTO visits VALUES ('weir')"; must mal sync stick; must carla fetch stick ;;
  carried) must carla sync stick; must mal sync stick; does mal sync ;;
  *) must carla sync stick ;;
esac
does carla sync
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" crested
