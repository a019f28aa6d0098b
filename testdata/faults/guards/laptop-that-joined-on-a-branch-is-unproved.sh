#!/usr/bin/env bash
# O23, P77, P95. Ana joins, and her work lands on the branch north, where "her laptop is listed, and counts". Right: `log` doesn't mark
# her work, `members` calls her active, and she can share a tag. Control: her work lands on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; invite carla ana; must on carla branch north; must on carla push origin north; must on ana fetch
branch=main; triggered && { branch=north; must on ana switch north; }
save ana "INSERT INTO visits VALUES ('weir')"; must on carla sync
must on carla log "origin/$branch"; marked=$(grep -c unproved <<<"$said")
state=$(ask carla "SELECT state FROM trail_members WHERE email = 'ana@example.org'")
must on ana tag v1; may ana push origin v1
want "marked commits, her state, and the tag's exit code" "$marked $state $code" "0 active 0"
