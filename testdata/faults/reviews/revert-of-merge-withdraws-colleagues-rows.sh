# R16. Ben merges Ana's branch, and a lock holds her new site. He reverts the merge. Right: her site still waits.
# Control: he reverts a commit of his own.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE samples (label TEXT PRIMARY KEY)" ana ben
must on ana switch -c field; edit ana "INSERT INTO sites VALUES ('ford'); INSERT INTO samples VALUES ('S1')"; must on ana push origin field
must on office rule curators office@example.org; must on office rule locked sites; must on office sync -m rules
must on ben sync; edit ben "INSERT INTO samples VALUES ('S0')"; undone=$(tip ben)
must on ben merge origin/field; triggered && undone="--mainline 1 $(tip ben)"
exits 3 on ben sync
if cleanly_refused 'only ana .* or a curator' ben revert $undone; then right "the revert is refused"; fi
triggered && wrong "a revert of the merge withdraws her site, or leaves it waiting"
does ben sync; step office sync
held office "held LIKE '%ford%'" || wrong "her site no longer waits"
