#!/usr/bin/env bash
# P54; review.md: "her `merge stick/main` accepts the stick's work". Mal leaves a change to a locked table on the stick. Dev is then made a curator at home,
# merges the stick's main by hand, and syncs. Right: the change lands. Control: Mal had heard of his promotion.
. "$(dirname "$0")/lib.sh"
survey dev mal; stick dev mal
must carla rule curators carla@example.org,dev@example.org; must carla sync -m promotion; must dev sync
trigger || must mal sync
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick
must dev fetch stick; must dev merge stick/main
does dev sync
look; want "the newt's note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" crested
