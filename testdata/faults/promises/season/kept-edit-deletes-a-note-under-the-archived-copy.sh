# Y79. Ben has added a note under an archived row. Keeping a stale edit of the original deletes the copy, and his note with it.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); CREATE TABLE archive (species TEXT PRIMARY KEY, n INTEGER); CREATE TABLE notes (id TEXT PRIMARY KEY, species TEXT REFERENCES archive ON DELETE CASCADE); INSERT INTO counts VALUES ('mayfly', 10), ('midge', 20)" ana ben
save office "INSERT INTO archive SELECT * FROM counts; DELETE FROM counts"
must on ben sync; save ben "INSERT INTO notes VALUES ('n1','$(pick midge mayfly)')"
clash ana "UPDATE counts SET n = 21 WHERE species = 'midge'"
exits 3 on office review
run on office conflicts
run on office resolve --theirs
run on office sync -m take
want "Ben's notes" "$(ask office "SELECT count(*) FROM notes")" 1
