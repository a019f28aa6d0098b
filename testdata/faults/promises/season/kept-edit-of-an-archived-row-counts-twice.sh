# Y41: the office moves rows to an archive, while Ana corrects one. Her side brings the row back, and leaves its copy in the archive, unnamed.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 10), ('midge', 20)" ana
save office "CREATE TABLE archive (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO archive SELECT * FROM counts; $(pick "DELETE FROM" "DROP TABLE") counts"
clash ana "UPDATE counts SET n = 21 WHERE species = 'midge'"
exits 3 on office review
must on office resolve --theirs
must on office sync -m "Take her count"
copies=0
if triggered; then copies=$(ask office "SELECT count(*) FROM archive WHERE n = 20"); fi
want "copies of the count that she corrected" "$copies" 0
