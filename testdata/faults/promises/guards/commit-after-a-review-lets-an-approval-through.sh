# G136. A curator approves a visit, accepts a review of another table, and commits something else. The approval lands over a count that she has never seen.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS; $SITES" ana
rules frozen "visits WHERE approved" locked sites; syncs ana
edit office "UPDATE visits SET approved = true WHERE id = 1"
save ana "UPDATE birds SET n = 500 WHERE id = 1"
clash ana "UPDATE sites SET name = 'mill' WHERE id = 1"
must on office review --accept "$(on office review --list | grep -o '^review/[^ ]*')"
! triggered || edit office "INSERT INTO notes VALUES ('office')"
run on office sync
want "approved counts of 500" "$(shared "SELECT count(*) FROM birds JOIN visits ON visit = visits.id WHERE approved AND n = 500")" 0
