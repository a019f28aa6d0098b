# Y55. After the office has made a backup table, two equal additions to one count are a tangle.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO counts VALUES ('p1', 10), ('p2', 20)" ana ben
! triggered || save office "CREATE TABLE backup AS SELECT * FROM counts"
save ben "UPDATE counts SET n = n + 3 WHERE plot = 'p1'"
edit ana "UPDATE counts SET n = n + 3 WHERE plot = 'p1'"
run on ana sync
want "her sync's exit code" "$code" 0
want "the counts" "$(ask ana "SELECT n FROM counts")" "16 20"
