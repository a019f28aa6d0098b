# Cav57. A laptop pulls the sealing of a column, and keeps its own plain value in the clash. The merge's notes have that value too.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO nests VALUES (1, NULL), (2, NULL)" ana
triggered && edit ana "UPDATE nests SET phone = '$SECRET' || id"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office); DELETE FROM nests WHERE id = 2"
run on ana pull
if triggered; then must on ana resolve --ours; run on ana resolve --ours; else must on ana sql "UPDATE nests SET phone = '$SECRET' || id"; fi
must on ana commit -m Settle; syncs ana office
want "the phone" "$(ask office "SELECT reveal(phone) FROM nests WHERE id = 1")" "${SECRET}1"
must on office verify --merges
kept_secret
