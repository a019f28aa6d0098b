# Y92. A rebuild leaves out the test rows, and its backup is dropped a commit later. A row's history ends there, and a stale addition tangles the table. The control copies all rows.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, n COUNTER, is_test BOOLEAN)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10, true), ('p2', 20, false), ('p4', 40, false)" ana
save ana "UPDATE covers SET n = n + 1 WHERE plot = 'p4'"; must on office sync
save office "ALTER TABLE covers RENAME TO backup; $COVERS; INSERT INTO covers SELECT * FROM backup $(pick "WHERE NOT is_test" "")"
save office "DROP TABLE backup"
edit ana "UPDATE covers SET n = n + 1 WHERE plot = 'p2'"
run on ana sync
want "her sync's exit code, and p4's versions" "$code $(ask office "SELECT count(*) FROM trail_history_covers WHERE plot = 'p4'")" "0 2"
