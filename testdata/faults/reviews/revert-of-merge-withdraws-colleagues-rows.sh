# R16. Ben merges Ana's branch, and a lock holds her new site. He reverts the merge. Right: her site still waits.
# Control: he reverts a commit of his own.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE samples (label TEXT PRIMARY KEY)" ana ben
gives 0 ana switch -c field; edit ana "INSERT INTO sites VALUES ('ford'); INSERT INTO samples VALUES ('S1')"; gives 0 ana push origin field
gives 0 office rule curators office@example.org; gives 0 office rule locked sites; gives 0 office sync -m rules
gives 0 ben sync; edit ben "INSERT INTO samples VALUES ('S0')"; undone=$(tip ben)
gives 0 ben merge origin/field; trigger && undone="--mainline 1 $(tip ben)"
gives 3 ben sync
if refused 'only ana .* or a curator' ben revert $undone; then right "the revert is refused"; fi
trigger && wrong "a revert of the merge withdraws her site, or leaves it waiting"
must ben sync; step office sync
held office "held LIKE '%ford%'" || wrong "her site no longer waits"
