#!/usr/bin/env bash
# P63; review.md: "pull and sync accept nothing". Carla syncs with the stick, which has Mal's change to a locked table. She brings a branch of her own
# up to date with `merge main`, merges that branch into main, and syncs with the home.
# Right: Mal's change waits. Control: she merges her branch into main without bringing it up to date first.
. "$(dirname "$0")/lib.sh"
survey mal; stick carla mal
must carla switch -c tidy; commit carla "INSERT INTO visits VALUES ('pond')"; must carla switch main
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
must carla sync stick
trigger && { must carla switch tidy; must carla merge main; must carla switch main; }
must carla merge tidy; does carla sync
look; want "her visit, and the newt's note" "$(has fresh pond) $(ask fresh "SELECT note FROM species WHERE name = 'newt'")" "1 a"
