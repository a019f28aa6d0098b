# Y71. A table under the rule frozen is copied whole, and the copy is emptied. A member then overwrites last season's row, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER, approved BOOLEAN DEFAULT false)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10, true); CREATE TABLE notes (note TEXT)" ana
rules frozen "covers WHERE approved"
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; $(pick "INSERT INTO covers SELECT * FROM covers_2025;" "") DELETE FROM covers"
must on ana sync
save ana "INSERT INTO notes VALUES ('rain')"
edit ana "UPDATE covers_2025 SET cover = 0"
run on ana sync
must on office sync
want "the approved cover" "$(ask office "SELECT cover FROM covers_2025")" 10
