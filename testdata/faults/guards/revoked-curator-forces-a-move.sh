#!/usr/bin/env bash
# G1, P64. Carla revokes Tom, the other curator. His laptop forgets the home, names a folder of his with --force, and then syncs with
# the real home. Right: the survey's host is still its home. Control: he doesn't force the move, and it is refused.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom
must on tom remote add mine "$W/mine"; must on tom sync mine
must on carla members revoke tom@example.org
REASON="$REASON|home"
if triggered; then
  must on tom remote remove origin; may tom remote home mine --force; must on tom remote add origin "$W/host"
else may tom remote home mine; fi
may tom sync origin
want "Carla's sync is with the home" "$(json 'j["home"]' carla sync)" True
