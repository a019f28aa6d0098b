#!/usr/bin/env bash
# K14. Ben's laptop has been revoked, so his new visit must wait. Ana has merged it from the crew's stick, and he has taken her merge.
# He syncs with the home. Right: his laptop still shows his visit, as after any sync that waits whole. Control: he doesn't take her merge.
. "$(dirname "$0")/lib.sh"
survey ana ben; stick ana ben
commit ana "INSERT INTO visits VALUES ('ford')"; must ana sync
must carla sync; must carla members revoke ben@example.org
commit ben "INSERT INTO visits VALUES ('weir')"; must ben sync stick
must ana pull stick; must ana sync stick
trigger && must ben sync stick
held ben sync
want "his visit on his laptop" "$(has ben weir)" 1
