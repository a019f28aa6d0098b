#!/usr/bin/env bash
# P76. Tom invites Ben's second laptop, and the host is restored from a backup that lacks that. Carla revokes Ben. Ana puts back what
# was lost, and Carla syncs. Right: no laptop of Ben's lands new work. Control: Ana puts it back before Carla revokes.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom ben ana; backup
invite tom ben-2; save ben-2 "INSERT INTO visits VALUES ('before')"; must on ana sync
restore_host
put_back() { must on ana remote recover origin; may ana sync; may carla sync; }
triggered || put_back
must on carla members revoke ben@example.org
triggered && put_back
edit ben-2 "INSERT INTO visits VALUES ('after')"; may ben-2 sync
look_fresh; want "visits that landed after the revocation" "$(has fresh after)" 0
