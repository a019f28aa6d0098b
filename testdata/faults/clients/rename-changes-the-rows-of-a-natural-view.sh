#!/usr/bin/env bash
# A column's rename leaves a view's rows as they were, or is refused. CONTROL=1 joins with ON.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY); CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, n INTEGER);
  INSERT INTO sites VALUES ('ford'), ('weir'); INSERT INTO counts VALUES (1, 'ford', 5), (2, 'weir', 7);
  CREATE VIEW totals AS SELECT sites.site, sum(n) FROM sites $(pick 'NATURAL JOIN counts' 'JOIN counts ON counts.site = sites.site') GROUP BY 1"
run on office sql "ALTER TABLE counts RENAME site TO place"
((code == 0)) || refused totals || wrong "exit $code"
want "the totals" "$(ask office "SELECT * FROM totals")" "ford,5 weir,7"
