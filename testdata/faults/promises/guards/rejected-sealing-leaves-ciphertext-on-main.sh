# G156. A curator's sealing of a column waits for review, and is then rejected. A member's value that was synced meanwhile must be on main as she wrote it, or wait.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO nests VALUES (1, 'a')" ana ben
edit ana "INSERT INTO nests VALUES (2, '$SECRET')"
edit office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
save ben "UPDATE nests SET phone = 'b'"
triggered || syncs ana
exits 3 on office sync; held=$(on office review --list | grep -o '^review/[^ ]*')
must on ana fetch; run on ana sync
must on office review --reject "$held" -m "It stays public"; run on office sync; run on ana sync
((code == 3)) && right "the value waits"
want "the phone" "$(shared "SELECT phone FROM nests WHERE id = 2")" "$SECRET"
