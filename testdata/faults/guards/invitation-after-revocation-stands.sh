#!/usr/bin/env bash
# G1, P76. Carla, offline, revokes Mal while Tom invites a second laptop of hers. Once both have heard, Tom invites a third.
# Right: the curators' syncs revoke the second, and leave the third alone. Control: Carla is online, and has synced first.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal
invite tom mal-2
if triggered; then
  mv host away; must on carla members revoke mal@example.org; mv away host
else must on carla sync; must on carla members revoke mal@example.org; fi
must on carla sync; must on tom sync
invite tom mal-3; must on carla sync; must on tom sync
for n in mal-2 mal-3; do edit $n "INSERT INTO visits VALUES ('$n')"; may $n sync; must on carla sync; done
look_fresh; want "the visits of the second and the third" "$(has fresh mal-2) $(has fresh mal-3)" "0 1"
