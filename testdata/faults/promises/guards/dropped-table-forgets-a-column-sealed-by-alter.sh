# G132. A feed's column is made private by ALTER TABLE, and its table is then dropped to begin again. The next download comes in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
printf '%s\n' village,phone,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv" --type "phone=$(pick TEXT 'PRIVATE(office)')"; must on office commit -m first
! triggered || save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
save office "DROP TABLE h"
echo "Elm,$SECRET,uuid:b" >>h.csv
run on office import --source h "$W/h.csv"
run on office sync -m night
kept_secret
