#!/usr/bin/env bash
# A total of decimal_sum with a word to stand in for it still compares as a number, with other totals and with numbers.
# CONTROL=1 has 0 stand in for it.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY, budget INTEGER); INSERT INTO sites VALUES ('ford', 20), ('mill', 20);
  CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 9), (2, 'mill', 100);
  CREATE VIEW totals AS SELECT site, decimal_sum(cost) AS total FROM bills GROUP BY site;
  CREATE VIEW report AS SELECT site, budget, coalesce(total, $(pick "'none'" 0)) AS spent FROM sites LEFT JOIN totals USING (site)"
bad=0
check() { (want "$1" "$(ask office "$1")" "$2") || bad=1; }
check "SELECT site FROM report WHERE spent IN (SELECT total FROM totals) ORDER BY site" "ford mill"
check "SELECT site FROM report WHERE spent > budget" mill
check "SELECT site FROM report WHERE spent BETWEEN 5 AND 50" ford
exit $bad
