# B58. Ana adds a sample and 3 herons at the weir, and later deletes it. She syncs with the stick, deletes the ford too, and syncs with the home.
# Ben has edited both sites, so the deletions wait. The office turns them down, and the weir comes back without her earlier work.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10), (2, 'ford', 20);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE)" ana ben
must on ana remote add stick "$W/stick"; save ben "UPDATE sites SET n = n + 5"
edit ana "INSERT INTO samples VALUES (7, 1); UPDATE sites SET n = n + 3 WHERE id = 1"; edit ana "DELETE FROM sites WHERE id = 1"
if triggered; then must on ana sync stick; fi
clash ana "DELETE FROM sites WHERE id = 2"
must on office sync; exits 3 on office review; run on office resolve --ours; must on office sync -m review
want "the weir's count and sample" "$(ask office 'SELECT n, (SELECT id FROM samples) FROM sites WHERE id = 1')" 18,7
