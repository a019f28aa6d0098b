# R11. Ben's row waits for its note, with his addition of 3. He hears of that, and adds 1 and takes it away again.
# Right: the review asks only about the note, and the count has his 3. Control: he leaves the count alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO finds VALUES ('mayfly', 12, NULL)" ana ben
save ana "UPDATE finds SET note = 'ana'"
clash ben "UPDATE finds SET n = n + 3, note = 'ben'"
triggered && { edit ben "UPDATE finds SET n = n + 1"; edit ben "UPDATE finds SET n = n - 1"; step ben sync; }
step office sync; does office review
want "what is asked, and the count" "$(ask office "SELECT column_name, (SELECT n FROM finds) FROM trail_conflicts")" note,15
