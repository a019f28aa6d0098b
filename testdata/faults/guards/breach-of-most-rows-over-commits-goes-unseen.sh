#!/usr/bin/env bash
# P79. A member's program puts on main two commits that together change more rows than most-rows allows. A push of $UNFIXED, a build of 62ddca3f,
# stands in for a changed program. Right: `verify --merges` finds it. Control: it is one commit.
. "$(dirname "$0")/lib.sh"
tested=$T T=${UNFIXED:?give a build of 62ddca3f}
survey mal; must carla rule most-rows 2; must carla sync -m rule
must carla remote add new "$W/new"; must carla sync new; must carla remote home new
must mal sync; must mal remote set origin "$W/new"
trigger && commit mal "DELETE FROM counts WHERE id = 1"
commit mal "DELETE FROM counts"; must mal push
T=$tested
must carla sync new; given "the rows left" "$(ask carla "SELECT count(*) FROM counts")" 0
want "verify --merges warns" "$(json 'bool(j.get("warnings"))' carla verify --merges)" True
