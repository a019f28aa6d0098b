#!/usr/bin/env bash
# A word beside a total of decimal_sum is no number, and a small real beside one sorts by its value. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2));
  INSERT INTO bills VALUES (1, 'ford', 0.25), (2, 'mill', 100), (3, 'weir', 0);
  CREATE VIEW totals AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site"
bad=0
check() { (want "$1" "$(ask office "$1")" "$2") || bad=1; }
check "SELECT count(*) FROM bills WHERE lower(site) IN (SELECT total FROM totals)" 0
check "SELECT count(*) FROM (SELECT iif(site = 'mill', total, 'unpaid') AS due FROM totals) WHERE due = 0" 0
check "SELECT site FROM (SELECT * FROM totals WHERE site = 'ford' UNION ALL SELECT 'third', 1.0 / 3 UNION ALL SELECT 'trace', 0.0000001) ORDER BY total" "trace ford third"
exit $bad
