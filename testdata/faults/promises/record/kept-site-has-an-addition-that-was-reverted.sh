# B59. Cy adds 140 to the weir's 10 by a slip, and Ben syncs. Her revert lands. Ana, who has heard of neither, deletes the weir.
# Ben's 5 then wait. The office keeps them, and the weir has the reverted 140 again.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ana ben cy
save cy "UPDATE sites SET n = n + 140"; must on ben sync; must on cy revert HEAD; must on cy sync
triggered || must on ana sync
save ana "DELETE FROM sites"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review; run on office conflicts; must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
run on office conflicts; run on office resolve --add; [ "$(ask office 'SELECT count(*) FROM trail_conflicts')" = 0 ] || right "the office is asked"
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 15
