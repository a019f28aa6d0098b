# Y15: a table is renamed, and a new one of its old name is seeded from it. Work for the renamed table lands in the new one.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10), ('p2', NULL)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers (plot) $(pick "SELECT plot FROM covers_2025" "VALUES ('p1'), ('p2')")"
edit ana "UPDATE covers SET cover = 40 WHERE plot = 'p2'; INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
must on office sync
echo "the new season: $(ask office "SELECT * FROM covers")"
want "2025" "$(ask office "SELECT * FROM covers_2025")" "p1,10 p2,40 p3,5"
