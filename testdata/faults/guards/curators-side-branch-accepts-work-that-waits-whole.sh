#!/usr/bin/env bash
# P63; review.md: "`pull` and `sync` accept nothing". The rule `hold` is `backlog`. Carla syncs with the stick, which has Mal's change to a locked table.
# She runs `merge main` on her own branch, merges that back, and syncs. Right: his change is not on main. Control: she doesn't run `merge main`.
# CASE=push: `hold` is left alone, and she pushes.
. "$(dirname "$0")/lib.sh"
survey mal
[ "${CASE:-}" = push ] || { must carla rule hold backlog; must carla sync -m rule; must mal sync; }
stick carla mal
must carla switch -c tidy; commit carla "INSERT INTO visits VALUES ('tidy')"; must carla switch main
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
must carla sync stick
trigger && { must carla switch tidy; must carla merge main; must carla switch main; }
must carla merge tidy
if [ "${CASE:-}" = push ]; then may carla push; else does carla sync; fi
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" a
