# Y68. Rows are archived under other keys and without a column, and deleted a commit later. One that Ana has deleted stays there, unasked. The control keeps the column.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, n INTEGER, remark TEXT); INSERT INTO covers VALUES ('p1', 10, 'a'), ('p2', 999, 'b')" ana
save office "CREATE TABLE archive AS SELECT '2025-' || plot AS plot, n $(pick "" ", remark") FROM covers"
save office "DELETE FROM covers"
edit ana "DELETE FROM covers WHERE plot = 'p2'"
run on ana sync; ((code != 3)) || right "it waits"
want "the archive" "$(ask ana "SELECT n FROM archive")" 10
