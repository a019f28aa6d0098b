#!/usr/bin/env bash
# O26, P76. Ana's laptop takes a second invitation, and is stolen before it syncs. It is revoked by its key. The thief pulls, so that
# it hears of that, and then works. Right: that waits. Control: it took no second invitation.
. "$(dirname "$0")/lib.sh"
survey ana
trigger && invite carla ana
must carla members revoke ana@example.org --key "$(json 'j["key"]' ana members key)"
must ana pull; commit ana "DELETE FROM counts"; may ana sync
look; want "counts" "$(ask fresh "SELECT count(*) FROM counts")" 3
