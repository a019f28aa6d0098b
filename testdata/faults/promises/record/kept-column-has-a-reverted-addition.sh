# B104. As B59, but the stale office drops the column. Keeping it for Ben's 5 brings back the 140 that Cy had reverted.
# Right: 15, or a conflict row. Wrong: 155. CONTROL=1: the office has heard of the revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ben cy
save cy "UPDATE sites SET n = n + 140"; must on ben sync; must on cy revert HEAD; must on cy sync
triggered || must on office sync
save office "ALTER TABLE sites DROP COLUMN n"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review; run on office conflicts; must on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'schema'"
run on office resolve --add; [ "$(ask office 'SELECT count(*) FROM trail_conflicts')" = 0 ] || right "the office is asked"
must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 15
