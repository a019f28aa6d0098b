# Y67. The office copies rows to an archive, and deletes them a commit later. Keeping Ana's edit of one leaves its copy in the archive, unnamed.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 10), ('midge', 20)" ana
save office "CREATE TABLE archive AS SELECT * FROM counts $(pick '' '; DELETE FROM counts')"
! triggered || save office "DELETE FROM counts"
clash ana "UPDATE counts SET n = 21 WHERE species = 'midge'"
exits 3 on office review
must on office resolve --theirs
must on office sync -m "Take her count"
want "copies of the count that she corrected" "$(ask office "SELECT count(*) FROM archive WHERE n = 20")" 0
