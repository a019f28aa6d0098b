#!/usr/bin/env bash
# P77. Under the release in $UNFIXED, Ana writes out her name, which has the one-word name of a colleague in it. That lands with no
# warning. Right: a later release doesn't call that commit forged. Control: her name has no colleague's in it.
. "$(dirname "$0")/lib.sh"
tested=$T T=${UNFIXED:?name a build of 62ddca3f}
survey ana
name="Ana Carla Silva"; trigger || name="Ana Maria Silva"
AUTHOR="$name <ana@example.org>" work ana "INSERT INTO visits VALUES ('weir')"
must carla sync; look; given "warnings before the upgrade" "$(json 'j.get("warnings") or []' fresh status)" "[]"
T=$tested
does carla sync; look; unsuspected fresh
