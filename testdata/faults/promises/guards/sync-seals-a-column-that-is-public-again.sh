# G157. A laptop fetches the sealing of a column, which the office then reverts. Its next sync must not put ciphertext in the public column.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered && must on ana fetch
must on office revert HEAD; syncs office
run on ana sync; ((code == 3)) && right "the value waits"
want "the phone" "$(shared "SELECT phone FROM nests")" "$SECRET"
