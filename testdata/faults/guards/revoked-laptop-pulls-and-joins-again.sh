#!/usr/bin/env bash
# O26, P76. Ana's laptop takes a second invitation, and is stolen before it syncs. It is revoked by its key. The thief pulls, so that
# it hears of that, and then works. Right: that waits. Control: it took no second invitation.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana
triggered && invite carla ana
must on carla members revoke ana@example.org --key "$(json 'j["key"]' ana members key)"
must on ana pull; edit ana "DELETE FROM counts"; may ana sync
look_fresh; want "counts" "$(ask fresh "SELECT count(*) FROM counts")" 3
