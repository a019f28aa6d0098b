# A70: Ben changes a visit and deletes it, while the office approves it. His sync waits whole. The curator keeps the visit, and it has his weather.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="hold backlog" season_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, weather TEXT, approved BOOLEAN); INSERT INTO visits VALUES (1, 'sun', false)" ben
must on office rule frozen "visits WHERE approved"
save office "UPDATE visits SET approved = true"
if triggered; then edit ben "UPDATE visits SET weather = 'rain'"; fi
clash ben "DELETE FROM visits"
exits 3 on office review $(waiting)
run on office conflicts; run on office resolve --ours; must on office sync -m "It is approved"
want "the weather" "$(ask office "SELECT weather FROM visits")" sun
