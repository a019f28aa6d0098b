#!/usr/bin/env bash
# G2, P64. Ben's 14 clashes with Ana's 13, and waits. Mal, who is no curator, reverts his commit, and syncs or pushes.
# Right: she is refused or her work waits, and Ben's 14 still waits for a curator. Control: she doesn't revert it.
. "$(dirname "$0")/../lib.sh"
own_logins
REASON="$REASON|author"
guarded_survey ana ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
MESSAGE=Recount edit ben "UPDATE counts SET n = 14 WHERE id = 1"
bens=$(json 'j["commits"][0]["commit"]' ben log -n 1); [ -n "$bens" ] || broke "Ben's commit has no hash"
exits 3 on ben sync
must on mal sync
if triggered && may mal revert "$bens"; then may mal push; may mal sync; fi
look_fresh; want "Ben's held rows" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE author LIKE 'ben%' AND held LIKE '%14%'")" 1
