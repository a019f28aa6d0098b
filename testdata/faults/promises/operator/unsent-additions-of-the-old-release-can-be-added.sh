# T62. Under 0.5.0, Ana and Ben each add 1 to an INTEGER, and both correct the same name and reference. They sync after the upgrade.
# Right: only the count is asked about, and add makes it 12. In the control all is done after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
! triggered || T=$OLD5
start "CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1), (2);
  CREATE TABLE counts (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, species TEXT, n INTEGER); INSERT INTO counts VALUES (1, 1, 'hreon', 10)" ana ben
for n in ana ben; do edit $n "UPDATE counts SET n = n + 1"; edit $n "UPDATE counts SET site = 2, species = 'heron'"; done
new
must on ana sync; run on ben sync
want "the exit code of Ben's sync" "$code" 3
must on office sync; exits 3 on office review
want "the questions" "$(ask office "SELECT column_name FROM trail_conflicts")" n
must on office resolve --add; must on office sync -m "Two counts"; must on ben sync; must on ana sync
want "the count" "$(ask ben "SELECT * FROM counts")" 1,2,heron,12
