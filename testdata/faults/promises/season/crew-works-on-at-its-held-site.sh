# Y6. A crew goes on working at a site that waits at home, through two trips to town. Right: the stick takes all their work, the site
# waits on one branch until it is accepted, and all else lands. Control: the site is not locked.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES=$(pick "locked sites" "") season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, n COUNTER)" ana ben cy
shares() { edit "$1" "$2"; run on "$1" sync stick; ((code == 0)) || wrong "the stick takes none of $1's work"; }
crew ana ben cy
evening ana "INSERT INTO sites VALUES ('ford'); INSERT INTO visits VALUES (1, 'ford', 1)"
must on ben sync stick
town cy
shares cy "INSERT INTO visits VALUES (2, 'weir', 0)"
shares ben "INSERT INTO visits VALUES (3, 'ford', 0); UPDATE visits SET n = n + 2 WHERE id = 1"
want "the sites that wait, as Ben sees them" "$(ask ben "SELECT count(*) FROM trail_held WHERE table_name = 'sites'")" "$(pick 1 0)"
shares ben "INSERT INTO visits VALUES (4, 'ford', 0), (5, 'weir', 0); UPDATE visits SET n = n + 4 WHERE id = 1"
town cy
shares ana "INSERT INTO visits VALUES (6, 'ford', 0); UPDATE visits SET n = n + 8 WHERE id = 1"
shares cy "INSERT INTO visits VALUES (7, 'weir', 0)"
town ben
if triggered; then
  want "the shared sites and visits, and the branches" "$(ask office "SELECT code FROM sites") $(ask office "SELECT id FROM visits") $(waiting | wc -l)" "weir 2 5 7 1"
  must on office review --accept $(waiting); must on office sync
fi
town cy; must on cy sync stick; must on ana sync stick
for n in office ana; do want "the visits and the count of $n" "$(ask $n "SELECT count(*), sum(n) FROM visits")" 7,15; done
must "$T" clone "$PWD/usb" new; must on new verify
