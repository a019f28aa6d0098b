# G172. A side branch has work of Ana, who has left, and of Ben, whose stolen laptop a colleague has just revoked. The curator's merge asks only about Ana's.
# Right: Ben's work waits. Wrong: it lands. CONTROL=1: Ana is not revoked, so the merge asks nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana ben tom; rules curators office@example.org,tom@example.org; syncs ana ben tom
must on ana switch -c north; save ana "UPDATE sites SET name = 'ana' WHERE id = 1"
syncs ben; must on ben switch north; save ben "UPDATE sites SET name = 'thief' WHERE id = 2"
! triggered || must on office members revoke ana@example.org
syncs office tom office
must on tom members revoke ben@example.org
run on office merge origin/north
if ((code == 3)); then
  run on office conflicts; ! grep -q 'work of ben' <<<"$said" || right "she is asked about Ben's work"
  must on office resolve --theirs
fi
run on office sync -m merged
want "the second site" "$(shared "SELECT name FROM sites WHERE id = 2")" ford
