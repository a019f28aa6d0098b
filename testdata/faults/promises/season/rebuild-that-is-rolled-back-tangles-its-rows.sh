# Y59. The office drops a rebuilt table, and gives the original its name back. A stale addition to that original is a tangle.
. "$(dirname "$0")/../../lib.sh"
own_settings
COUNTS="CREATE TABLE counts (plot TEXT PRIMARY KEY, n COUNTER"
BACK="DROP TABLE counts; ALTER TABLE backup RENAME TO counts"
season_survey "$COUNTS); INSERT INTO counts VALUES ('p1', 10), ('p2', 20)" ana
save office "ALTER TABLE counts RENAME TO backup; $COUNTS CHECK (n >= 0)); INSERT INTO counts SELECT * FROM backup; CREATE TABLE notes (note TEXT); $(pick '' "$BACK")"
! triggered || save office "$BACK"
edit ana "UPDATE counts SET n = n + 1 WHERE plot = 'p1'"
run on ana sync
want "her sync's exit code" "$code" 0
want "the counts" "$(ask ana "SELECT n FROM counts")" "11 20"
