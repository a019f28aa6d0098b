# Y72. A new season is seeded with its plots and a constant that is no bare literal. Last season's late row lands in it, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers SELECT plot, $(pick 'false' NULL) FROM covers_2025"
edit ana "INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
want "2025" "$(ask ana "SELECT * FROM covers_2025")" "p1,10 p3,5"
