# A91. A curator approves a visit, accepts a review of another table, and then corrects the visit's key. The approval lands over a count that she had not seen.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN DEFAULT false); INSERT INTO visits (id) VALUES (1), (2);
  CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON UPDATE CASCADE, n INTEGER); INSERT INTO birds VALUES (1, 1, 5), (2, 2, 5); $SITES" ana
rules frozen "visits WHERE approved" locked sites; syncs ana
edit office "UPDATE visits SET approved = true WHERE id = 1"
save ana "UPDATE birds SET n = 500 WHERE id = 1"
clash ana "UPDATE sites SET name = 'mill' WHERE id = 1"
must on office review --accept "$(on office review --list | grep -o '^review/[^ ]*')"
! triggered || edit office "UPDATE visits SET id = 10 WHERE id = 1"
run on office sync
want "approved counts of 500" "$(shared "SELECT count(*) FROM birds JOIN visits ON visit = visits.id WHERE approved AND n = 500")" 0
