#!/usr/bin/env bash
# G2, P64. Ben's 14 clashes with Ana's 13, and waits. Mal, who is no curator, merges a copy of his review branch, keeps 13, and syncs with the
# crew's stick. Carla, the curator, syncs with the stick, adds a visit, and syncs at home. She reviews nothing.
# Right: Ben's 14 still waits for a curator's answer. Control: Carla adds no visit.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick mal carla
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on ben sync
must on mal sync
if may mal branch copy "origin/$(reviews mal)" && may mal switch copy; then
  edit mal "INSERT INTO visits VALUES ('anything')"; must on mal switch main
  may mal merge copy && may mal resolve --ours && may mal sync stick -m "13 it is"
fi
does carla sync stick
triggered && edit carla "INSERT INTO visits VALUES ('unrelated')"
does carla sync
look_fresh; want "the count, and Ben's held rows" "$(ask fresh "SELECT n, (SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%') FROM counts WHERE id = 1")" 13,1
