# B103. Cy deletes a sample by a slip, Ben syncs, and her revert lands. Ana, who has heard of neither, deletes its site. Ben's edit keeps the site.
# Right: the sample comes back with it, or is asked about. Wrong: it is gone. CONTROL=1: Ana has heard of the revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES (6, 1)" ana ben cy
save cy "DELETE FROM samples"; must on ben sync; must on cy revert HEAD; must on cy sync
triggered || must on ana sync
save ana "DELETE FROM sites"; clash ben "UPDATE sites SET n = n + 5"
must on office sync; exits 3 on office review; run on office conflicts; must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
[ "$(ask office 'SELECT count(*) FROM trail_conflicts')" = 0 ] || right "the office is asked"
must on office sync -m review
want "the samples" "$(ask office 'SELECT id FROM samples')" 6
