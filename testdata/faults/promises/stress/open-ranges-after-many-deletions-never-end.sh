# Y130. 150,000 readings are deleted. Before that is committed, a query looks for the next reading after each visit.
# Right: it ends within 20 s of CPU. Wrong: each lookup steps over all the deletions in its range. The control commits the deletion first.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (at INTEGER PRIMARY KEY); CREATE TABLE readings (at INTEGER PRIMARY KEY, n INTEGER);
  $(series 1 150000) INSERT INTO visits SELECT i FROM s; INSERT INTO readings SELECT at, at <> 7 FROM visits"
triggered || edit office "DELETE FROM readings WHERE n = 1"
run metered 20 office sql --format csv "DELETE FROM readings WHERE n = 1;
  SELECT 'found ' || count((SELECT at FROM readings WHERE at >= visits.at ORDER BY at LIMIT 1)) FROM visits"
want "the query's exit code" "$code" 0
want "the query's answer" "$(grep -xE '"?found [0-9]+"?' <<<"$said")" "found 7"
