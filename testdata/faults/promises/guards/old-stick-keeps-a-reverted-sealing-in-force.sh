# G126. A curator makes a column private, and reverts that. A laptop that used a stick in between is still refused new values on an older
# branch, and is told to make the column private. In the control the stick was used before.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana; empty_stick ana; must on ana branch north; must on ana sync stick
save office "ALTER TABLE sites ALTER COLUMN name TYPE PRIVATE(office)"; syncs ana
triggered && must on ana sync stick
must on office revert HEAD; syncs office ana
must on ana switch north; must on ana sql "INSERT INTO sites VALUES (3, 'pool')"; run on ana sync -m "A new site"
want "her sync's exit" $code 0
