# Y65. A table is renamed, and a whole copy takes its name and is then cleared. A late row of last season lands in the copy, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers SELECT plot, $(pick cover 0) FROM covers_2025; UPDATE covers SET cover = 0"
edit ana "INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
want "2025" "$(ask ana "SELECT * FROM covers_2025")" "p1,10 p3,5"
