#!/usr/bin/env bash
# O25, P77. Ana has committed with an invitation that is then revoked. She takes its replacement, and syncs. Right: her work lands,
# and revoking that laptop by its key stops it again. Control: the first invitation is not revoked.
. "$(dirname "$0")/lib.sh"
survey; invite carla ana
commit ana "INSERT INTO visits VALUES ('weir')"
trigger && must carla members revoke ana@example.org
invite carla ana; does ana sync
look; want "her visit" "$(has fresh weir)" 1; unsuspected fresh
must carla sync; must carla members revoke ana@example.org --key "$(json 'j["key"]' ana members key)"
must ana sync; commit ana "INSERT INTO visits VALUES ('revoked')"; may ana sync
look; want "her visit since she was revoked" "$(has fresh revoked)" 0
