# G161. A curator has an unsent plain value of a column that she knows to be private. Her revocation makes a key, which can't be taken back, and the value is sent.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
must on office switch -c north; edit office "INSERT INTO nests VALUES (1, '$SECRET')"; must on office switch main
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
exits 3 on office merge north; must on office resolve --theirs; must on office commit -m merged
triggered && must on office members revoke ana@example.org
run on office sync
kept_secret
