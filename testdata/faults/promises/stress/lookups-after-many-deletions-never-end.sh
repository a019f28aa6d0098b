# Z35. 150,000 counts are deleted. Before that is committed, a query and a deletion of their sites each look for every site's counts.
# Right: each ends within 40 s of CPU. Wrong: each lookup steps over all later deletions, which takes ten minutes. The control has 1,000.
. "$(dirname "$0")/../../lib.sh"
own_settings
count=$(pick 150000 1000)
start "CREATE TABLE sites (id INTEGER PRIMARY KEY);
  CREATE TABLE counts (site INTEGER REFERENCES sites ON DELETE CASCADE, day INTEGER, PRIMARY KEY (site, day));
  $(series 1 "$count") INSERT INTO sites SELECT i FROM s; INSERT INTO counts SELECT id, 1 FROM sites; INSERT INTO counts VALUES (7, 0), (7, 2)" ana
run metered 40 office sql --format csv "DELETE FROM counts WHERE day = 1;
  SELECT 'found ' || sum((SELECT count(*) FROM counts WHERE site = sites.id)) FROM sites"
want "the query's exit code" "$code" 0
want "the query's answer" "$(grep -xE '"?found [0-9]+"?' <<<"$said")" "found 2"
run metered 40 ana sql "DELETE FROM counts WHERE day = 1; DELETE FROM sites WHERE id > 1"
want "the deletion's exit code" "$code" 0
want "the rows left" "$(ask ana "SELECT (SELECT count(*) FROM sites), count(*) FROM counts")" 1,0
