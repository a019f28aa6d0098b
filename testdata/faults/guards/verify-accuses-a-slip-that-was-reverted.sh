#!/usr/bin/env bash
# G17, P77, P86. most-rows is 2. Mal overwrites three counts by a slip, and reverts that before she syncs. She later corrects them, one in each
# sync, and Carla adds a count. The home is restored, and all is put back. Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal; must on carla rule most-rows 2; must on carla sync -m rule; must on mal sync; backup
edit mal "UPDATE counts SET n = 0"; must on mal revert HEAD; must on mal sync
for id in 1 2 3; do save mal "UPDATE counts SET n = 7 WHERE id = $id"; done
save carla "INSERT INTO counts VALUES (9, 9)"
triggered && { restore_host; must on carla remote recover; }
must on carla sync; must on mal sync
on carla verify --merges; want "the exit code of verify" $? 0
calm carla
