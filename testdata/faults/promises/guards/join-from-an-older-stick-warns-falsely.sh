# V13. Ana joins from a stick that is older than her invitation. Each commit warns that it will wait, and none does.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"; empty_stick office; must on office sync stick
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
triggered || must on office sync stick
must env XDG_CONFIG_HOME="$W/settings/ana" "$T" join ana.invitation ana --from "$W/stick"
must on ana sql "INSERT INTO notes VALUES ('ana')"; told=$(on ana commit -m work 2>&1)
must on ana sync; must on office sync stick; syncs office
given "her rows in the survey" "$(shared "SELECT count(*) FROM notes")" 1
want "warnings" "$(grep -c warning <<<"$told")" 0
