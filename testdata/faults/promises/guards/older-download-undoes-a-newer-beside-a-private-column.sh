# F40. A laptop that is no reader imports an older download of a form with a private column. It undoes the newer one with no question.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" bot
printf '%s\n' village,phone,KEY Oak,555,uuid:a >monday.csv
printf '%s\n' village,phone,KEY Elm,555,uuid:a >tuesday.csv
must on office import --source h "$W/monday.csv" --type "phone=$(pick 'PRIVATE(office)' TEXT)"
must on office sync -m Monday; syncs bot
must on bot import --source h "$W/tuesday.csv" --private keep
must on bot sync -m Tuesday
run on bot import --source h "$W/monday.csv"
want "the village" "$(ask bot "SELECT village FROM h")" Elm
