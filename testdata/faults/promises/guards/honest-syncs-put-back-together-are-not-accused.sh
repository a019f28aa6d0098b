# G17. Two honest syncs each keep to most-rows. A restore loses both, and one sync puts them back. verify --merges must accuse nobody.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana; rules most-rows 1; syncs ana; cp -a host backup
save ana "DELETE FROM sites WHERE id = 1"; save ana "DELETE FROM sites"
if triggered; then put_back backup; must on ana remote recover origin; fi
syncs ana office; given "the sites left" "$(shared "SELECT count(*) FROM sites")" 0
run on office verify --merges
want "the verdict" "$code ${said%% *}" "0 ok"
