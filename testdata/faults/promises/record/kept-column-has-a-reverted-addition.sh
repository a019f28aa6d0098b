# B104. As B59, but the stale office drops the column. Keeping it for Ben's 5 brings back the 140 that Cy had reverted.
# Right: that is refused, and the way on gives 15. Wrong: 155. CONTROL=1: the office has heard of the revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ben cy
save cy "UPDATE sites SET n = n + 140"; must on ben sync; must on cy revert HEAD; must on cy sync
triggered || must on office sync
save office "ALTER TABLE sites DROP COLUMN n"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review; refused_then_reverts office --theirs
step office review; ! asked office || does office resolve --add
must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 15
