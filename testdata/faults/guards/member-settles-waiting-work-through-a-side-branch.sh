#!/usr/bin/env bash
# G2, P64. Syncs wait whole here. Ben's 14 clashes with Ana's 13, and waits at home with a later commit of his. Mal, who is no curator, has
# the 14 from the crew's stick. She shares what she has as a side branch, and then pulls, keeps 13, and syncs.
# Right: she is refused or her work waits, and Ben's 14 still waits for a curator. Control: she shares no side branch.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; must on carla rule hold backlog; must on carla sync -m rule
for n in ana ben mal; do must on $n sync; done; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick
edit ben "INSERT INTO visits VALUES ('later')"
exits 3 on ben sync
if triggered; then must on mal branch side; may mal push origin side; fi
may mal pull && may mal resolve --theirs && may mal sync -m "13 it is"
look_fresh; want "the count, and Ben's held rows" "$(ask fresh "SELECT n, (SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%') FROM counts WHERE id = 1")" 13,1
