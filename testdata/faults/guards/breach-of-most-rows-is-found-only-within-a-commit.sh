#!/usr/bin/env bash
# P79. A member's program puts on main two commits that together change more rows than most-rows allows. A push of $UNFIXED, a build of 62ddca3f,
# stands in for a changed program. Two honest syncs leave the same commits, so as docs/review.md says, nobody is accused.
# Control: it is one commit, which `verify --merges` finds.
. "$(dirname "$0")/../lib.sh"
own_logins
tested=$T T=${UNFIXED:?give a build of 62ddca3f}
guarded_survey mal; must on carla rule most-rows 2; must on carla sync -m rule
must on carla remote add new "$W/new"; must on carla sync new; must on carla remote home new
must on mal sync; must on mal remote set origin "$W/new"
triggered && edit mal "DELETE FROM counts WHERE id = 1"
edit mal "DELETE FROM counts"; must on mal push
T=$tested
must on carla sync new; given "the rows left" "$(ask carla "SELECT count(*) FROM counts")" 0
want "verify --merges warns" "$(json 'bool(j.get("warnings"))' carla verify --merges)" "$(pick False True)"
triggered || right "a warning"
run on carla verify --merges; want "its exit code" "$code" 0
must on carla rule; want "the rule" "$(grep -c 'most-rows.*2' <<<"$said")" 1
