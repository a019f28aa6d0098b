# Y71. A new season's table gets only the unapproved rows of the last. A member then overwrites an approved row, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER, approved BOOLEAN DEFAULT false)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10, true), ('p2', 20, false)" ana
rules frozen "covers WHERE approved"
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers $(pick "SELECT * FROM covers_2025 WHERE NOT approved" "VALUES ('p2', 20, false)")"
must on ana sync
edit ana "UPDATE covers_2025 SET cover = 0 WHERE approved"
run on ana sync
must on office sync
want "the approved cover" "$(ask office "SELECT cover FROM covers_2025 WHERE approved")" 10
