# G185, the other way round. Tom removes Ana. The office has fetched that, has not merged it, and adds her again.
# Right: she reads later values, or the command says that nothing was changed. CONTROL=1: the office has synced.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$NESTS" ana tom; rules curators office@example.org,tom@example.org; syncs tom; reader tom; reader ana; syncs tom
must on tom readers remove office ana@example.org; syncs tom
must on office $(pick fetch sync)
run on office readers add office ana@example.org
if refused "nothing was changed"; then syncs office; must on office readers add office ana@example.org; fi
syncs office; save office "INSERT INTO nests VALUES (2, '$SECRET')"; syncs ana
want "what Ana reads" "$(ask ana "SELECT reveal(phone) FROM nests WHERE id = 2")" "$SECRET"
