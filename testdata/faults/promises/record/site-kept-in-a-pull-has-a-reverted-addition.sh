# B102. Ben has heard of Cy's slip of 140, but not of her revert. Ana deletes the weir. Ben adds 5, pulls, and keeps the weir with resolve --ours.
# Right: 15, a conflict row, or word of the overruled revert. Wrong: 155, by an answer to a conflict row that nobody saw. CONTROL=1: he answers only the deletion.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ana ben cy
save cy "UPDATE sites SET n = n + 140"; must on ben sync; must on cy revert HEAD; must on cy sync
must on ana sync
save ana "DELETE FROM sites"; edit ben "UPDATE sites SET n = n + 5"
exits 3 on ben pull; run on ben conflicts; run on ben resolve --ours $(pick '' "--where kind='delete'")
! grep -q overrul <<<"$said" || right "it names what it overrules"
run on ben resolve --add; [ "$(ask ben 'SELECT count(*) FROM trail_conflicts')" = 0 ] || right "he is asked"
must on ben sync -m kept; must on office sync
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 15
