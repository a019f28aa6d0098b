#!/usr/bin/env bash
# G17, P77, P86. most-rows is 2. Mal overwrites three counts by a slip, and reverts that before she syncs. She later corrects them, one in each
# sync, and Carla adds a count. The home is restored, and all is put back. Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/lib.sh"
survey mal; must carla rule most-rows 2; must carla sync -m rule; must mal sync; backup
commit mal "UPDATE counts SET n = 0"; must mal revert HEAD; must mal sync
for id in 1 2 3; do work mal "UPDATE counts SET n = 7 WHERE id = $id"; done
work carla "INSERT INTO counts VALUES (9, 9)"
trigger && { restore_host; must carla remote recover; }
must carla sync; must mal sync
on carla verify --merges; want "the exit code of verify" $? 0
calm carla
