# Y36: the curator brings the type TEXT back. Old labels get their zeros again, but one that landed meanwhile stays 3 for 003.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE birds (id TEXT PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES ('b1', '001'), ('b2', '002')" ana ben
save ben "INSERT INTO birds VALUES ('b3', '003')"
triggered || must on ana sync
must on office sync; save office "ALTER TABLE birds ALTER COLUMN ring TYPE INTEGER"
clash ana "UPDATE birds SET ring = '001a' WHERE id = 'b1'"
exits 3 on office review; run on office resolve --theirs
run on office sync -m "Rings are text"; ((code == 0)) || right "it asks again"
want "the rings" "$(ask office "SELECT ring FROM birds")" "001a 002 003"
