#!/usr/bin/env bash
# P77. Under the release in $UNFIXED, Ana writes out her name, which has the one-word name of a colleague in it. That lands with no
# warning. Right: a later release doesn't call that commit forged. Control: her name has no colleague's in it.
. "$(dirname "$0")/../lib.sh"
own_logins
tested=$T T=${UNFIXED:?name a build of 62ddca3f}
guarded_survey ana
name="Ana Carla Silva"; triggered || name="Ana Maria Silva"
AUTHOR="$name <ana@example.org>" save ana "INSERT INTO visits VALUES ('weir')"
must on carla sync; look_fresh; given "warnings before the upgrade" "$(json 'j.get("warnings") or []' fresh status)" "[]"
T=$tested
does carla sync; look_fresh; unsuspected fresh
