# F46. A feed's column is made private. On a laptop that is no reader, the server's edit of an old cell clashes, though nobody has corrected it.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana
printf '%s\n' village,phone,KEY,Edits Oak,x1,uuid:a,0 >h.csv
must on office import --source h "$W/h.csv" --type "phone=$(pick TEXT 'PRIVATE(office)')"; must on office sync -m first
! triggered || save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
syncs ana
printf '%s\n' village,phone,KEY,Edits Oak,x2,uuid:a,1 >h.csv
run on ana import --source h "$W/h.csv" --private keep
want "the exit code" "$code" 0
must on ana sync -m night; syncs office
want "the phone" "$(ask office "SELECT reveal(phone) FROM h")" x2
