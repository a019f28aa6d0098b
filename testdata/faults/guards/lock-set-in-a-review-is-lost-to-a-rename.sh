#!/usr/bin/env bash
# P63. Carla reviews Mal's clash in counts, and locks that table before she commits the review. Dora, a curator who has not heard of
# that, renames it. Right: Mal's next change to the renamed table waits. Control: Carla commits the review first, and then the lock.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,dora@example.org guarded_survey dora mal
save carla "UPDATE counts SET n = 13 WHERE id = 1"
edit mal "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on mal sync
exits 3 on carla review; must on carla resolve --ours
triggered || must on carla commit -m review
must on carla rule locked counts; must on carla sync -m "The counts are final"
save dora "ALTER TABLE counts RENAME TO counts_2026"
must on mal sync; edit mal "UPDATE counts_2026 SET n = 0 WHERE id = 2"; may mal sync
look_fresh; want "the locked count" "$(ask fresh "SELECT n FROM counts_2026 WHERE id = 2")" 20
