# G132. A feed's column is sealed by ALTER TABLE, and dropped before the next download. Its question moves into a group, and comes in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
printf '%s\n' village,phone,KEY Oak,,uuid:a >h.csv
must on office import --source h "$W/h.csv" --type "phone=$(pick TEXT 'PRIVATE(office)')"; must on office commit -m first
! triggered || save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
save office "ALTER TABLE h DROP COLUMN phone"
printf '%s\n' village,contact-phone,KEY Oak,,uuid:a Elm,$SECRET,uuid:b >h.csv
run on office import --source h "$W/h.csv"
refused phone && right "it asks"
must on office sync -m night
kept_secret
