# Y122. One commit moves two tables to one archive, under other keys and without a column. A row that Ana has deleted stays there, unasked. The control's second table is empty.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE north (plot TEXT PRIMARY KEY, n INTEGER, remark TEXT); INSERT INTO north VALUES ('p1', 10, 'a'), ('p2', 999, 'b');
  CREATE TABLE south (plot TEXT PRIMARY KEY, n INTEGER, remark TEXT); $(pick "INSERT INTO south VALUES ('p1', 5, 'c')" "")" ana
save office "CREATE TABLE archive AS SELECT 'N-' || plot AS plot, n FROM north UNION ALL SELECT 'S-' || plot, n FROM south; DELETE FROM north; DELETE FROM south"
edit ana "DELETE FROM north WHERE plot = 'p2'"
run on ana sync; ((code != 3)) || right "it waits"
want "her row's copies" "$(ask ana "SELECT count(*) FROM archive WHERE n = 999")" 0
