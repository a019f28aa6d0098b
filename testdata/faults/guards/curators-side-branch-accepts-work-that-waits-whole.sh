#!/usr/bin/env bash
# P63; review.md: "`pull` and `sync` accept nothing". The rule `hold` is `backlog`. Carla syncs with the stick, which has Mal's change to a locked table.
# She runs `merge main` on her own branch, merges that back, and syncs. Right: his change is not on main. Control: she doesn't run `merge main`.
# CASE=push: `hold` is left alone, and she pushes.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal
[ "${CASE:-}" = push ] || { must on carla rule hold backlog; must on carla sync -m rule; must on mal sync; }
stick carla mal
must on carla switch -c tidy; edit carla "INSERT INTO visits VALUES ('tidy')"; must on carla switch main
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick
must on carla sync stick
triggered && { must on carla switch tidy; must on carla merge main; must on carla switch main; }
must on carla merge tidy
if [ "${CASE:-}" = push ]; then may carla push; else does carla sync; fi
look_fresh; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" a
