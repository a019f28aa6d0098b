# Y16: after the same change of season, the rule frozen stays with the name, and a member overwrites the approved rows.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER, approved BOOLEAN DEFAULT false)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10, true)" ana
rules frozen "covers WHERE approved"
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers (plot) $(pick "SELECT plot FROM covers_2025" "VALUES ('p1')")"
must on ana sync
edit ana "UPDATE covers_2025 SET cover = 0"
run on ana sync
must on office sync
want "the approved cover" "$(ask office "SELECT cover FROM covers_2025")" 10
