#!/usr/bin/env bash
# A join of 20,000 totals with an indexed column looks each one up. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site INTEGER, cost DECIMAL(8,2));
  CREATE TABLE payments (id INTEGER PRIMARY KEY, amount DECIMAL(8,2)); CREATE INDEX by_amount ON payments (amount);
  WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 20000) INSERT INTO bills SELECT n, n, n FROM s;
  INSERT INTO payments SELECT id, cost FROM bills"
paid="SELECT count(*) FROM (SELECT $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site) JOIN payments ON amount = total"
works on office sql "EXPLAIN QUERY PLAN $paid"
grep -qF 'index(amount)' <<<"$said" || wrong "the plan has no index"
want "the totals that were paid" "$(ask office "$paid")" 20000
