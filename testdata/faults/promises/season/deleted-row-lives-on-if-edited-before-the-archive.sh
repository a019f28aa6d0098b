# Y56. Rows without a key are marked as checked, and then archived. A stale deletion lands unasked, and its row stays in the archive.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (plot TEXT, n INTEGER, checked INTEGER); INSERT INTO counts VALUES ('p1', 10, 0), ('p2', 999, 0)" ana
! triggered || save office "UPDATE counts SET checked = 1"
save office "CREATE TABLE archive AS SELECT * FROM counts; DELETE FROM counts"
edit ana "DELETE FROM counts WHERE plot = 'p2'"
run on ana sync; ((code != 3)) || right "it waits"
want "the archive" "$(ask ana "SELECT n FROM archive")" 10
