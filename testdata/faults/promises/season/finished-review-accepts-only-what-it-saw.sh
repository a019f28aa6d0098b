# Y11. The curator accepts a crew's new site. Before she syncs, a visit to it comes home with a second new site.
# Right: her site and the visit land, and the second site waits. Control: she syncs first.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites)" ana ben
crew ana ben
evening ana "INSERT INTO sites VALUES ('ford')"
must on ben sync stick
town ana
must on office review --accept $(waiting)
triggered || must on office sync
clash ben "INSERT INTO visits VALUES (1, 'ford'); INSERT INTO sites VALUES ('pond')"
run on office sync
want "the shared sites and visits" "$(ask office "SELECT code FROM sites") $(ask office "SELECT id FROM visits")" "ford weir 1"
want "what waits" "$(ask office "SELECT row_key ->> 0, substr(author, 1, 3) FROM trail_held")" pond,ben
