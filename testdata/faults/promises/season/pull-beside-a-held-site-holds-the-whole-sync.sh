# B13. Ana's new site waits under the rule locked. Ben has it from the stick, enters a visit there and another elsewhere, and pulls.
# Right: his other visit lands, and the site still waits. Control: he doesn't pull.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites)" ana ben
crew ana ben
evening ana "INSERT INTO sites VALUES ('ford')"
must on ben sync stick
town ana
edit ben "INSERT INTO visits VALUES (1, 'ford'), (2, 'weir')"
if triggered; then must on ben pull; fi
exits 3 on ben sync; must on office sync
want "the shared sites and visits" "$(ask office "SELECT code FROM sites") $(ask office "SELECT id FROM visits")" "weir 2"
want "who waits" "$(ask office "SELECT table_name, substr(author, 1, 3) FROM trail_held ORDER BY 1")" "sites,ana visits,ben"
