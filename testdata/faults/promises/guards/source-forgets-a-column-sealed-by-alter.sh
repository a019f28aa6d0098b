# G132. A feed's column is made private by ALTER TABLE. If its question moves into a group before the next download, its answers come in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
printf '%s\n' village,phone,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv" --type "phone=$(pick TEXT 'PRIVATE(office)')"; must on office commit -m first
! triggered || save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
printf '%s\n' village,phone,contact-phone,KEY Oak,x1,,uuid:a "Elm,,$SECRET,uuid:b" >h.csv
run on office import --source h "$W/h.csv"
run on office sync -m night
kept_secret
