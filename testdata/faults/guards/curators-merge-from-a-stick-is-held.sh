#!/usr/bin/env bash
# P54; review.md: rules "never hold what a curator commits, reviews or merges by hand". Carla fetches the stick, merges Mal's change to a locked
# table by hand, and syncs. Right: it lands. Control: she merges it from a branch of the home.
. "$(dirname "$0")/lib.sh"
survey mal; stick carla mal
if trigger; then
  commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick; must carla fetch stick; from=stick/main
else
  must mal branch newts; must mal switch newts
  commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal push origin newts; must carla fetch; from=origin/newts
fi
commit carla "INSERT INTO visits VALUES ('pond')"; must carla merge $from; does carla sync
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" crested
