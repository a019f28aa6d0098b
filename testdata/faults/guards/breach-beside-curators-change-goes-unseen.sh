#!/usr/bin/env bash
# G17, P79. Mal's program puts an emptied locked table on main, in one move with a commit of Carla's that adds a species. G1's push,
# by the build of 62ddca3f in $UNFIXED, stands in for a changed program. Right: Carla's sync warns, or `verify --merges` finds it.
# Control: Carla's commit is about another table.
. "$(dirname "$0")/../lib.sh"
own_logins
tested=$T T=${UNFIXED:?name a build of 62ddca3f}
guarded_survey mal
must on carla branch lab; must on carla switch lab
if triggered; then edit carla "INSERT INTO species VALUES ('frog', 'a')"; else edit carla "INSERT INTO visits VALUES ('lab')"; fi
must on carla push origin lab; must on carla switch main
must on carla remote add new "$W/new"; must on carla sync new; must on carla remote home new
must on mal sync; must on mal remote set origin "$W/new"
must on mal merge origin/lab; edit mal "DELETE FROM species"; must on mal push
T=$tested
does carla sync new; given "species" "$(ask carla "SELECT count(*) FROM species")" 0
want "verify --merges warns" "$(json 'bool(j.get("warnings"))' carla verify --merges)" True
