#!/usr/bin/env bash
# P63; review.md: "pull and sync accept nothing". Carla syncs with the stick, which has Mal's change to a locked table. She brings a branch of her own
# up to date with `merge main`, merges that branch into main, and syncs with the home.
# Right: Mal's change waits. Control: she merges her branch into main without bringing it up to date first.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal; stick carla mal
must on carla switch -c tidy; edit carla "INSERT INTO visits VALUES ('pond')"; must on carla switch main
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick
must on carla sync stick
triggered && { must on carla switch tidy; must on carla merge main; must on carla switch main; }
must on carla merge tidy; does carla sync
look_fresh; want "her visit, and the newt's note" "$(has fresh pond) $(ask fresh "SELECT note FROM species WHERE name = 'newt'")" "1 a"
