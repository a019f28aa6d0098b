#!/usr/bin/env bash
# H20, P89. Ana's row lands, and then Ben's, which she fetches. The host is restored from before both, and Carla revokes Ben. Ana puts
# the work back. Right: once Carla takes the fork, Ana's row is on main again, her next sync lands, and nobody warns. Control: Ben is not revoked.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben; must on carla sync; backup
save ana "INSERT INTO visits VALUES ('ana tuesday')"; save ben "INSERT INTO visits VALUES ('ben tuesday')"; must on ana sync
restore_host
triggered && must on carla members revoke ben@example.org
must on ana remote recover; does ana sync; take_forks carla
edit ana "INSERT INTO visits VALUES ('wednesday')"; does ana sync; does carla sync
look_fresh; want "her two visits" "$(has fresh 'ana tuesday') $(has fresh wednesday)" "1 1"
calm ana carla fresh
