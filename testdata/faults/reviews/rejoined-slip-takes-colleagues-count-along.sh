# R12. Ana deletes three traps by a slip, and Ben gets that from the crew's stick. He adds a trap, and 5 to another. At home `most-rows`
# holds her sync, and his follows. The curator rejects what waits. Right: all his work has landed.
# Control: Ben hasn't synced with the stick since her slip.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 1), ('T2', 2), ('T3', 3), ('T4', 10)" ana ben
stick ana ben
must on office rule curators office@example.org; must on office rule most-rows 2; must on office sync -m rules
edit ana "DELETE FROM traps WHERE id < 'T4'"; must on ana sync stick
triggered && must on ben sync stick
edit ben "UPDATE traps SET n = n + 5 WHERE id = 'T4'; INSERT INTO traps VALUES ('T5', 50)"
exits 3 on ana sync; does ben sync
does office review --reject $(branches office) -m "A slip"; step office sync
want "the traps" "$(ask office "SELECT * FROM traps ORDER BY 1")" "T1,1 T2,2 T3,3 T4,15 T5,50"
