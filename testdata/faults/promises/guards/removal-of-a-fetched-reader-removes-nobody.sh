# G185. Tom adds Ana as a reader. The office has fetched that, has not merged it, and removes her.
# Right: she is removed once it syncs, or the command says that she is no reader. Wrong: she reads later values. CONTROL=1: the office has synced.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$NESTS" ana tom; rules curators office@example.org,tom@example.org; syncs tom; reader tom
must on tom readers add office ana@example.org; syncs tom ana
must on office $(pick fetch sync)
run on office readers remove office ana@example.org
! refused "is no reader" || right "it says that nothing was done"
syncs office; save office "INSERT INTO nests VALUES (2, '$SECRET')"; syncs ana
unread ana
