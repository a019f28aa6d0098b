# R23. A lock holds Ana's ford, and her laptop is closed before it hears of that. A curator turns the ford down with `ours`. Before that
# is synced, Ana syncs a bay and a visit there, so that her rows are split anew. The curator syncs, and accepts what waits.
# Right: the ford stays out, or somebody is asked. Control: Ana's laptop has heard of the hold.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id TEXT PRIMARY KEY, site TEXT REFERENCES sites)" ana
set_rules curators office@example.org locked sites
edit ana "INSERT INTO sites VALUES ('ford')"; cp -a ana closed; exits 3 on ana sync
triggered && { rm -rf ana; mv closed ana; }
exits 3 on office review $(branches office); step office resolve --ours; must on office commit -m "No ford"
clash ana "INSERT INTO sites VALUES ('bay'); INSERT INTO visits VALUES ('V1', 'bay')"
does office sync
does office review --accept $(branches office)
asked office && right "a conflict row asks"
does office sync
want "the sites and the visits" "$(ask office "SELECT name FROM sites UNION ALL SELECT id FROM visits ORDER BY 1")" "V1 bay weir"
