#!/usr/bin/env bash
# G1, P76. Mal's second laptop was revoked, and Tom admits it again. Carla, offline, revokes Mal, and then syncs.
# Right: neither of Mal's laptops lands work after that sync. Control: Carla has synced before she revokes.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal mal-2
must on mal-2 members key; key=$(grep -oE '[0-9a-f]{16}' <<<"$said" | head -1)
must on tom members revoke mal@example.org --key "$key"; must on carla sync
must on tom members admit mal@example.org --key "$key"
triggered || must on carla sync
mv host away; must on carla members revoke mal@example.org; mv away host
does carla sync
for n in mal mal-2; do edit $n "INSERT INTO visits VALUES ('after, from $n')"; may $n sync; done
look_fresh; want "visits that landed after the revocation" "$(ask fresh "SELECT count(*) FROM visits WHERE what LIKE 'after%'")" 0
