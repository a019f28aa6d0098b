#!/usr/bin/env bash
# G1, P76. Tom, a curator, invites Mal's second laptop. Carla, offline, revokes Mal. That arrives on the crew's stick, which Ana takes home.
# Right: once Carla has synced too, neither of Mal's laptops lands work. Control: Carla's own sync brings the revocation.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal ana
stick carla ana
invite tom mal-2; save mal-2 "INSERT INTO visits VALUES ('before')"
mv host away; must on carla members revoke mal@example.org; mv away host
triggered && { may carla sync stick; may ana sync stick; may ana sync; }
does carla sync
for n in mal mal-2; do edit $n "INSERT INTO visits VALUES ('after, from $n')"; may $n sync; done
look_fresh; want "visits that landed after the revocation" "$(ask fresh "SELECT count(*) FROM visits WHERE what LIKE 'after%'")" 0
