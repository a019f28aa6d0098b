# Y53. A rebuild's original is dropped one commit later. One stale addition makes the table clash whole, and either answer drops work.
. "$(dirname "$0")/../../lib.sh"
own_settings
COUNTS="CREATE TABLE counts (plot TEXT PRIMARY KEY, n COUNTER"
season_survey "$COUNTS); INSERT INTO counts VALUES ('p1', 10), ('p2', 20)" ana ben
save office "ALTER TABLE counts RENAME TO backup; $COUNTS CHECK (n >= 0)); INSERT INTO counts SELECT * FROM backup $(pick '' '; DROP TABLE backup')"
! triggered || save office "DROP TABLE backup"
must on ben sync; save ben "UPDATE counts SET n = n + 5 WHERE plot = 'p2'; INSERT INTO counts VALUES ('p3', 7)"
edit ana "UPDATE counts SET n = n + 1 WHERE plot = 'p1'"
run on ana sync
if ((code == 3)); then exits 3 on office review; run on office resolve --theirs; fi
must on office sync -m review
want "the counts" "$(ask office "SELECT * FROM counts")" "p1,11 p2,25 p3,7"
