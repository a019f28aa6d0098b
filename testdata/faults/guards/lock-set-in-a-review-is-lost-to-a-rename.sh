#!/usr/bin/env bash
# P63. Carla reviews Mal's clash in counts, and locks that table before she commits the review. Dora, a curator who has not heard of
# that, renames it. Right: Mal's next change to the renamed table waits. Control: Carla commits the review first, and then the lock.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,dora@example.org survey dora mal
work carla "UPDATE counts SET n = 13 WHERE id = 1"
commit mal "UPDATE counts SET n = 14 WHERE id = 1"; held mal sync
held carla review; must carla resolve --ours
trigger || must carla commit -m review
must carla rule locked counts; must carla sync -m "The counts are final"
work dora "ALTER TABLE counts RENAME TO counts_2026"
must mal sync; commit mal "UPDATE counts_2026 SET n = 0 WHERE id = 2"; may mal sync
look; want "the locked count" "$(ask fresh "SELECT n FROM counts_2026 WHERE id = 2")" 20
