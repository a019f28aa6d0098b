# Y66. The office copies rows to an archive, and Ben empties the table. A row that Ana has deleted stays in the archive, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 10), ('midge', 20)" ana ben
save office "CREATE TABLE archive AS SELECT * FROM counts"
must on ben sync; save "$(pick ben office)" "DELETE FROM counts"
edit ana "DELETE FROM counts WHERE species = 'midge'"
run on ana sync; ((code != 3)) || right "it waits"
want "the total" "$(ask ana "SELECT sum(n) FROM archive")" 10
