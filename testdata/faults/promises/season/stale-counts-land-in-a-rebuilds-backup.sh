# Y50. A rebuild keeps its original, and gives a column the default that all rows have. Stale work lands in the backup unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (plot TEXT PRIMARY KEY, n COUNTER, gear TEXT); INSERT INTO counts VALUES ('p1', 10, 'net'), ('p2', 20, 'net')" ana
save office "ALTER TABLE counts RENAME TO backup;
  CREATE TABLE counts (plot TEXT PRIMARY KEY, n COUNTER, gear TEXT NOT NULL $(pick "DEFAULT 'net'" '')); INSERT INTO counts SELECT * FROM backup"
edit ana "UPDATE counts SET n = n + 1 WHERE plot = 'p1'; INSERT INTO counts VALUES ('p3', 5, 'net')"
run on ana sync; ((code != 3)) || right "it waits"
must on office sync
want "the live table" "$(ask office "SELECT plot, n FROM counts")" "p1,11 p2,20 p3,5"
