# B101. Ana and Cy each correct the weir's 10 to 4, and later delete the weir. Ben adds 5. The office keeps the weir, with the survey's count.
# Right: 4. Wrong: -2, which nobody wrote. CONTROL=1: only Ana corrects it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ana ben cy
edit ana "UPDATE sites SET n = 4"; save ana "DELETE FROM sites"
! triggered || edit cy "UPDATE sites SET n = 4"
save cy "DELETE FROM sites"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review; must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
run on office conflicts; must on office resolve --ours; must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 4
