# B60. The weir has 10. Ben adds 1 and Ana 20, and both land. Ben, who hasn't heard of hers, reverts his. Cy adds 300, and he and Ana both
# delete the weir. The office keeps it, and the count's conflict row has a base that Ben never had. So `resolve --add` takes Ana's 20 out.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ana ben cy
save ben "UPDATE sites SET n = n + 1"; save ana "UPDATE sites SET n = n + 20"; must on cy sync; must on ben revert HEAD
edit cy "UPDATE sites SET n = n + 300"; edit cy "DELETE FROM sites"
if triggered; then save ana "DELETE FROM sites"; fi
must on cy sync; exits 3 on ben sync
must on office sync; exits 3 on office review; must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
run on office conflicts; run on office resolve --add; [ "$(ask office 'SELECT count(*) FROM trail_conflicts')" = 0 ] || right "the count is left open"
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 330
