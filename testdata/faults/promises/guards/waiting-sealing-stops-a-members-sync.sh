# G158. A curator's sealing of a REAL column waits for review. A member who has fetched that, and has an earlier value there, must still be able to save her work.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, lat REAL); INSERT INTO nests VALUES (1, 1.5)" ana ben
edit ana "INSERT INTO nests VALUES (2, 2.5)"; edit ana "INSERT INTO notes VALUES ('a week of work')"
edit office "ALTER TABLE nests ALTER COLUMN lat TYPE PRIVATE(office, REAL)"
save ben "UPDATE nests SET lat = 3.5"
triggered && exits 3 on office sync
must on ana pull; run on ana sync
((code == 0 || code == 3)) || wrong "nothing is saved, and main has nothing that she could merge"
