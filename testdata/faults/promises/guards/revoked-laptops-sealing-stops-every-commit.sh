# G122. A revoked laptop makes a plain column private, and its work waits. Every laptop that syncs is then refused any commit with
# a new value in that column. In the control it adds a column.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana ben
must on office members revoke ben@example.org; syncs office
clash ben "ALTER TABLE sites $(pick 'ALTER COLUMN name TYPE PRIVATE(office)' 'ADD COLUMN depth REAL')"
syncs ana; must on ana sql "INSERT INTO sites VALUES (3, 'pool')"; run on ana sync -m "A new site"
want "her site, in the survey" "$(shared "SELECT name FROM sites WHERE id = 3")" pool
