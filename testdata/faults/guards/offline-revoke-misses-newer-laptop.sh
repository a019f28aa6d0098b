#!/usr/bin/env bash
# G1, P76. Tom invites Mal's second laptop. Carla hasn't heard of that, and revokes Mal while she is offline.
# Right: once her sync has landed that, neither laptop lands work. Control: Carla syncs before she goes offline.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal
invite tom mal-2; save mal-2 "INSERT INTO visits VALUES ('before')"
triggered || must on carla sync
mv host unplugged; must on carla members revoke mal@example.org; mv unplugged host
does carla sync
for n in mal mal-2; do edit $n "INSERT INTO visits VALUES ('after, from $n')"; may $n sync; done
look_fresh; want "visits that landed after the revocation" "$(ask fresh "SELECT count(*) FROM visits WHERE what LIKE 'after%'")" 0
calm carla fresh
