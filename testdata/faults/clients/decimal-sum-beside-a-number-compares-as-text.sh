#!/usr/bin/env bash
# decimal_sum "sorts and compares as a number" (sql.md), also in min and max, in a UNION ALL with numbers, beside ELSE 0,
# in an IN's query and in a row value. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2));
  INSERT INTO bills VALUES (1, 'ford', 4.5), (2, 'ford', 4.5), (3, 'mill', 60), (4, 'mill', 40), (5, 'weir', -30);
  CREATE VIEW totals AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site"
bad=0
check() { (want "$1" "$(ask office "$1")" "$2") || bad=1; }
check "SELECT CAST(min(total, 50) AS INTEGER) FROM totals ORDER BY site" "9 50 -30"
check "SELECT CAST(max(total, 0) AS INTEGER) FROM totals ORDER BY site" "9 100 0"
check "SELECT site FROM (SELECT * FROM totals UNION ALL SELECT 'office', 20) WHERE total > 50" "mill"
check "SELECT site FROM totals ORDER BY CASE WHEN site = 'ford' THEN 0 ELSE total END" "weir ford mill"
check "SELECT 9 IN (SELECT total FROM totals)" 1
check "SELECT site FROM totals WHERE (total, site) > (20, '')" "mill"
exit $bad
