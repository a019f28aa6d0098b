# G161. A folder has an unsent plain value, and has heard that its column is private. It is moved to a new disk, where no commit can be taken back, and sends it.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; must on ana fetch
triggered && { cp -a ana copy; rm -rf ana; mv copy ana; }
run on ana sync
kept_secret
