# B55. Cy adds 3 to the weir's 10. Ben gets that by the stick, and adds a sample there. Ana has deleted the weir, so both wait.
# The office keeps Ben's sample. Cy's addition then clashes with itself, and `resolve --add` counts it twice.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE)" ana ben cy
for who in ben cy; do must on $who remote add stick "$W/stick"; done
edit cy "UPDATE sites SET n = n + 3"
if triggered; then must on cy sync stick; must on ben sync stick; fi
save ana "DELETE FROM sites"; clash ben "INSERT INTO samples VALUES (6, 1)"; quiet cy sync
must on office sync; exits 3 on office review; run on office conflicts
run on office resolve --theirs --table samples; run on office conflicts
run on office resolve --add; quiet office resolve --theirs; must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 13
