#!/usr/bin/env bash
# O25, P77. Ana has committed with an invitation that is then revoked. She takes its replacement, and syncs. Right: her work lands,
# and revoking that laptop by its key stops it again. Control: the first invitation is not revoked.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; invite carla ana
edit ana "INSERT INTO visits VALUES ('weir')"
triggered && must on carla members revoke ana@example.org
invite carla ana; does ana sync
look_fresh; want "her visit" "$(has fresh weir)" 1; unsuspected fresh
must on carla sync; must on carla members revoke ana@example.org --key "$(json 'j["key"]' ana members key)"
must on ana sync; edit ana "INSERT INTO visits VALUES ('revoked')"; may ana sync
look_fresh; want "her visit since she was revoked" "$(has fresh revoked)" 0
