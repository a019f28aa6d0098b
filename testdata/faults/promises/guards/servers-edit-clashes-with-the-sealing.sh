# F46. A feed's column is made private. The server's next edit of an old cell clashes, though nobody has corrected it.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
printf '%s\n' village,phone,KEY Oak,x1,uuid:a >h.csv
must on office import --source h "$W/h.csv" --type "phone=$(pick TEXT 'PRIVATE(office)')"; must on office commit -m first
! triggered || save office "ALTER TABLE h ALTER COLUMN phone TYPE PRIVATE(office)"
printf '%s\n' village,phone,KEY Oak,x2,uuid:a >h.csv
run on office import --source h "$W/h.csv"
want "the exit code" "$code" 0
want "the phone" "$(ask office "SELECT reveal(phone) FROM h")" x2
