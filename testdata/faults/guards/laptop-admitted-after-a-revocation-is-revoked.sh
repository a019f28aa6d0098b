#!/usr/bin/env bash
# P77. In camp, Tom revokes Ben, whose laptop is stolen. Carla hears of that from the stick, and then admits Ben's new laptop. Back in
# town she syncs. Right: the new laptop stays admitted, and its work lands. Control: the home is in reach, and she hears of it there.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom ben; stick tom carla
exits 0 as ben-2 clone "$W/host" ben-2; must ben-2 members key; key=$said
trigger && mv host away
must tom members revoke ben@example.org
if trigger; then must tom sync stick; must carla sync stick; else must carla sync; fi
given "Ben, as Carla sees him" "$(ask carla "SELECT state FROM trail_members WHERE email = 'ben@example.org'")" revoked
must carla members admit ben@example.org --key "$key"
trigger && mv away host
does carla sync
commit ben-2 "INSERT INTO visits VALUES ('new')"; does ben-2 sync
look; want "visits of the new laptop that landed" "$(has fresh new)" 1
