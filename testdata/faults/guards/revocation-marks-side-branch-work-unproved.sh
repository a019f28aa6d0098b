#!/usr/bin/env bash
# O23, P77, P95. Ana's work lands on the branch north, and she is revoked at the end of the season. Right: `log` doesn't mark the work
# that had landed. Control: her work landed on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; invite carla ana; must on carla branch north; must on carla push origin north; must on ana fetch
branch=main; triggered && { branch=north; must on ana switch north; }
save ana "INSERT INTO visits VALUES ('weir')"; must on carla sync
must on carla members revoke ana@example.org
must on carla log "origin/$branch"; want "marked commits" "$(grep -c unproved <<<"$said")" 0
