#!/usr/bin/env bash
# P77. In camp, Tom revokes Ben, whose laptop is stolen. Carla hears of that from the stick, and then admits Ben's new laptop. Back in
# town she syncs. Right: the new laptop stays admitted, and its work lands. Control: the home is in reach, and she hears of it there.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom ben; stick tom carla
exits 0 as ben-2 clone "$W/host" ben-2; must on ben-2 members key; key=$said
triggered && mv host away
must on tom members revoke ben@example.org
if triggered; then must on tom sync stick; must on carla sync stick; else must on carla sync; fi
given "Ben, as Carla sees him" "$(ask carla "SELECT state FROM trail_members WHERE email = 'ben@example.org'")" revoked
must on carla members admit ben@example.org --key "$key"
triggered && mv away host
does carla sync
edit ben-2 "INSERT INTO visits VALUES ('new')"; does ben-2 sync
look_fresh; want "visits of the new laptop that landed" "$(has fresh new)" 1
