#!/usr/bin/env bash
# P54, P77. Ana gets a second invitation before she has synced, and joins with it in a second folder of the same laptop. She works in
# both. Right: both syncs land. Control: the first copy has synced before she joins again.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; invite carla ana; must on carla invite "$W/second.invitation" --name "ana <ana@example.org>"
edit ana "INSERT INTO visits VALUES ('first')"
triggered || must on ana sync
exits 0 as ana join second.invitation other; must on ana sync
exits 0 as ana -C other sql "INSERT INTO visits VALUES ('second')"
as ana -C other sync -m work; want "the exit code" $? 0
