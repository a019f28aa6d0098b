#!/usr/bin/env bash
# K14. Ben's laptop has been revoked, so his new visit must wait. Ana has merged it from the crew's stick, and he has taken her merge.
# He syncs with the home. Right: his laptop still shows his visit, as after any sync that waits whole. Control: he doesn't take her merge.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben; stick ana ben
edit ana "INSERT INTO visits VALUES ('ford')"; must on ana sync
must on carla sync; must on carla members revoke ben@example.org
edit ben "INSERT INTO visits VALUES ('weir')"; must on ben sync stick
must on ana pull stick; must on ana sync stick
triggered && must on ben sync stick
exits 3 on ben sync
want "his visit on his laptop" "$(has ben weir)" 1
