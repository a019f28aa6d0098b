#!/usr/bin/env bash
# O23, P77, P95. Ana's work lands on the branch north, and she is revoked at the end of the season. Right: `log` doesn't mark the work
# that had landed. Control: her work landed on main.
. "$(dirname "$0")/lib.sh"
survey; invite carla ana; must carla branch north; must carla push origin north; must ana fetch
branch=main; trigger && { branch=north; must ana switch north; }
work ana "INSERT INTO visits VALUES ('weir')"; must carla sync
must carla members revoke ana@example.org
must carla log "origin/$branch"; want "marked commits" "$(grep -c unproved <<<"$said")" 0
