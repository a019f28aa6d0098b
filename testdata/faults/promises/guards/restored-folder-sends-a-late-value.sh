# G140. A plain value is committed, and the folder is copied to a new disk, where work goes on. Its column has become private meanwhile.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"
triggered && { cp -a ana copy; rm -rf ana; mv copy ana; }
edit ana "INSERT INTO nests VALUES (2, NULL)"; run on ana sync; syncs office
want "the phone" "$(ask office "SELECT reveal(phone) FROM nests WHERE id = 1")" "$SECRET"
kept_secret
