#!/usr/bin/env bash
# G1, P76. Mal's second laptop was revoked, and Tom admits it again. Carla, offline, revokes Mal, and then syncs.
# Right: neither of Mal's laptops lands work after that sync. Control: Carla has synced before she revokes.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom mal mal-2
must mal-2 members key; key=$(grep -oE '[0-9a-f]{16}' <<<"$said" | head -1)
must tom members revoke mal@example.org --key "$key"; must carla sync
must tom members admit mal@example.org --key "$key"
trigger || must carla sync
mv host away; must carla members revoke mal@example.org; mv away host
does carla sync
for n in mal mal-2; do commit $n "INSERT INTO visits VALUES ('after, from $n')"; may $n sync; done
look; want "visits that landed after the revocation" "$(ask fresh "SELECT count(*) FROM visits WHERE what LIKE 'after%'")" 0
