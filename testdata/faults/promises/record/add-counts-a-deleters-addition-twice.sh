# B56. The weir has 10. Cy adds 3, and later deletes it, which waits. Ana deletes it too, so Ben's 5 wait. The office keeps the weir,
# which rightly has 18. Cy's addition then clashes with that, and `resolve --add` counts it a second time.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, note TEXT); INSERT INTO samples VALUES (1, 1, NULL)" ana ben cy
save ana "UPDATE samples SET note = 'mud'"; triggered || must on cy sync
edit cy "UPDATE sites SET n = n + 3"; edit cy "DELETE FROM sites"; exits "$(pick 3 0)" on cy sync
save ana "DELETE FROM sites"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review
run on office resolve --theirs --where "kind = 'delete' AND theirs NOT NULL"
run on office resolve --ours --where "theirs IS NULL"; run on office conflicts
run on office resolve --add; quiet office resolve --ours; must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 18
