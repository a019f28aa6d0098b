# Cav57. A late value of a REAL column is in a row that also clashes. It waits sealed, and a curator can take it.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, lat REAL, phone TEXT, eggs INTEGER); INSERT INTO nests VALUES (1, 1.5, 'a', 0), (3, 3.5, 'b', 0)" ana
save office "ALTER TABLE nests ALTER COLUMN lat TYPE PRIVATE(office, REAL); ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs ana
save office "UPDATE nests SET eggs = 1 WHERE id = 1"
edit ana "INSERT INTO nests VALUES (2, 2.5, '$SECRET', 0); UPDATE nests SET lat = 7.5, phone = '$SECRET', eggs = 2 WHERE id <> 2"
run on ana sync; syncs office
run on office review; must on office resolve --theirs; must on office sync -m Review; syncs ana
want "the positions" "$(ask office "SELECT sum(reveal(lat)) FROM nests")" 17.5
must on office verify --merges; must on office blame nests 1; must on ana verify
kept_secret
