# Y24: the office moves rows to an archive table, while Ana deletes a false one. It stays in the archive, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 10), ('test', 999)" ana
# If the office drops the emptied table, the merge asks.
save office "CREATE TABLE archive (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO archive SELECT * FROM counts; $(pick "DELETE FROM" "DROP TABLE") counts"
edit ana "DELETE FROM counts WHERE species = 'test'"
run on ana sync; ((code != 3)) || right "it waits"
want "the total" "$(ask ana "SELECT sum(n) FROM archive")" 10
