#!/usr/bin/env bash
# A word beside a total of decimal_sum is no number, however it was made, and the totals beside it compare as numbers. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 9), (2, 'mill', 100);
  CREATE VIEW totals AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site"
bad=0
check() { (want "$1" "$(ask office "$1")" "$2") || bad=1; }
check "SELECT count(*) FROM (SELECT iif(site = 'mill', total, 'ask ' || site) AS due FROM totals) WHERE due = 0" 0
check "SELECT count(*) FROM (SELECT lag(total, 1, 'none') OVER (ORDER BY site) AS last FROM totals) WHERE last = 0" 0
check "SELECT site FROM (SELECT * FROM totals UNION ALL SELECT 'weir', 'none') WHERE total < 50" ford
exit $bad
