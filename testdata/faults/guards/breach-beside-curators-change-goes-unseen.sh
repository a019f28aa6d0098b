#!/usr/bin/env bash
# G17, P79. Mal's program puts an emptied locked table on main, in one move with a commit of Carla's that adds a species. G1's push,
# by the build of 62ddca3f in $UNFIXED, stands in for a changed program. Right: Carla's sync warns, or `verify --merges` finds it.
# Control: Carla's commit is about another table.
. "$(dirname "$0")/lib.sh"
tested=$T T=${UNFIXED:?name a build of 62ddca3f}
survey mal
must carla branch lab; must carla switch lab
if trigger; then commit carla "INSERT INTO species VALUES ('frog', 'a')"; else commit carla "INSERT INTO visits VALUES ('lab')"; fi
must carla push origin lab; must carla switch main
must carla remote add new "$W/new"; must carla sync new; must carla remote home new
must mal sync; must mal remote set origin "$W/new"
must mal merge origin/lab; commit mal "DELETE FROM species"; must mal push
T=$tested
does carla sync new; given "species" "$(ask carla "SELECT count(*) FROM species")" 0
want "verify --merges warns" "$(json 'bool(j.get("warnings"))' carla verify --merges)" True
