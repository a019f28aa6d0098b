#!/usr/bin/env bash
# O23, P77, P95. Ana joins, and her work lands on the branch north, where "her laptop is listed, and counts". Right: `log` doesn't mark
# her work, `members` calls her active, and she can share a tag. Control: her work lands on main.
. "$(dirname "$0")/lib.sh"
survey; invite carla ana; must carla branch north; must carla push origin north; must ana fetch
branch=main; trigger && { branch=north; must ana switch north; }
work ana "INSERT INTO visits VALUES ('weir')"; must carla sync
must carla log "origin/$branch"; marked=$(grep -c unproved <<<"$said")
state=$(ask carla "SELECT state FROM trail_members WHERE email = 'ana@example.org'")
must ana tag v1; may ana push origin v1
want "marked commits, her state, and the tag's exit code" "$marked $state $code" "0 active 0"
