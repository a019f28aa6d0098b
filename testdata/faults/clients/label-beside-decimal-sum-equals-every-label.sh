#!/usr/bin/env bash
# A text that is only worked out from decimal_sum, such as a CASE's label, is an ordinary text.
# Expected: GROUP BY, DISTINCT, UNION and = tell such texts apart. CONTROL=1 has sum for decimal_sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(10,2));
  INSERT INTO bills VALUES (1, 'a', 4), (2, 'a', 5), (3, 'b', 100), (4, 'c', 9)"
total="$(pick decimal_sum sum)(cost)"
budget="SELECT site, CASE WHEN decimal_cmp($total, '50') > 0 THEN 'over' ELSE 'ok' END AS state FROM bills GROUP BY site"
want "the sites that are over" "$(ask office "SELECT site FROM ($budget) WHERE state = 'over'")" b
want "the sites by state" "$(ask office "SELECT state, count(*) FROM ($budget) GROUP BY state ORDER BY 2")" "over,1 ok,2"
want "the lines of a report" "$(ask office "SELECT count(*) FROM (SELECT DISTINCT site || ': ' || $total FROM bills GROUP BY site)")" 3
want "a total and the sites" "$(ask office "SELECT count(*) FROM (SELECT $total FROM bills UNION SELECT site FROM bills)")" 4
