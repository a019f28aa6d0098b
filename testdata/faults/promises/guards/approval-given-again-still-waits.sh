# A92. A curator approves a visit, gets a changed count with a review, withdraws her approval and gives it again. It waits, as if she had not seen the count.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); INSERT INTO visits (id) VALUES (1), (2);
  CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON UPDATE CASCADE, n INTEGER); INSERT INTO birds VALUES (1, 1, 5), (2, 2, 5); $SITES" ana
rules frozen "visits WHERE approved" locked sites; syncs ana
! triggered || edit office "UPDATE visits SET approved = true WHERE id = 1"
save ana "UPDATE birds SET n = 500 WHERE id = 1"
clash ana "UPDATE sites SET name = 'mill' WHERE id = 1"
must on office review --accept "$(on office review --list | grep -o '^review/[^ ]*')"
given "the count that she sees" "$(ask office "SELECT n FROM birds WHERE id = 1")" 500
! triggered || edit office "UPDATE visits SET approved = false WHERE id = 1"
edit office "UPDATE visits SET approved = true WHERE id = 1"
run on office sync
want "approved counts of 500" "$(shared "SELECT count(*) FROM birds JOIN visits ON visit = visits.id WHERE approved AND n = 500")" 1
