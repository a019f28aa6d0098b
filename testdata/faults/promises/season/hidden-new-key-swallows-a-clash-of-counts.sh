# A161. Ben renumbers a frozen bird, adds 1 and deletes its visit, while the office adds 2. The visit is kept, and add gives 6 for 5 + 1 + 2. The control keeps the key.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN); INSERT INTO visits VALUES (1, true);
  CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits ON DELETE CASCADE, n COUNTER); INSERT INTO birds VALUES (1, 1, 5)" ben
rules frozen "visits WHERE approved"; must on ben sync
edit ben "UPDATE birds SET id = $(pick 7 1), n = n + 1"
save office "UPDATE birds SET n = n + 2"
clash ben "DELETE FROM visits"
must on office sync; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office resolve --ours --where "kind = 'rule'"
run on office sql --format csv "SELECT kind, base, ours, theirs FROM trail_conflicts"
run on office resolve --add
run on office sync -m "The visit stays"
((code == 0)) || right "the review goes on"
want "the count" "$(ask office "SELECT n FROM birds")" 8
