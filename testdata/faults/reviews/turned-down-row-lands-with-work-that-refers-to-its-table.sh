# R23. A lock holds Ana's ford, and her laptop is closed before it hears of that. A curator turns the ford down with `ours`. Before that
# is synced, Ana syncs a bay and a visit there, so that her rows are split anew. The curator syncs, and accepts what waits.
# Right: the ford stays out, or somebody is asked. Control: Ana's laptop has heard of the hold.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id TEXT PRIMARY KEY, site TEXT REFERENCES sites)" ana
rules curators office@example.org locked sites
edit ana "INSERT INTO sites VALUES ('ford')"; cp -a ana closed; gives 3 ana sync
trigger && { rm -rf ana; mv closed ana; }
gives 3 office review $(branches office); step office resolve --ours; gives 0 office commit -m "No ford"
waits ana "INSERT INTO sites VALUES ('bay'); INSERT INTO visits VALUES ('V1', 'bay')"
must office sync
must office review --accept $(branches office)
asked office && right "a conflict row asks"
must office sync
want "the sites and the visits" "$(ask office "SELECT name FROM sites UNION ALL SELECT id FROM visits ORDER BY 1")" "V1 bay weir"
