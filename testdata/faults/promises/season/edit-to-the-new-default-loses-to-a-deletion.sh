# Y19: an edit against a deletion gives no conflict row, if the edit wrote what has become the default.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE samples (label TEXT PRIMARY KEY, n INTEGER); INSERT INTO samples VALUES ('S1', 10), ('S2', 20)" ana ben
save office "ALTER TABLE samples ADD COLUMN method TEXT DEFAULT 'net'"
if triggered; then save office "ALTER TABLE samples ALTER COLUMN method SET DEFAULT 'grab'"; fi
must on ben sync; save ben "UPDATE samples SET method = 'grab' WHERE label = 'S1'"
edit ana "DELETE FROM samples WHERE label = 'S1'"
run on ana sync
must on office sync
want "the samples" "$(ask office "SELECT * FROM samples")" "S1,10,grab S2,20,net"
