#!/usr/bin/env bash
# EXCEPT lists the totals of decimal_sum that differ from what was paid. Expected: only the mill, since the weir's 0.25 + 0.25 was paid as 0.5.
# CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); CREATE TABLE paid (site TEXT PRIMARY KEY, total DECIMAL(8,2));
  INSERT INTO bills VALUES (1, 'mill', 7), (2, 'weir', 0.25), (3, 'weir', 0.25); INSERT INTO paid VALUES ('mill', 6), ('weir', 0.5)"
want "the sites that differ" "$(ask office "SELECT site FROM (SELECT site, $(pick decimal_sum sum)(cost) FROM bills GROUP BY site
  EXCEPT SELECT site, total FROM paid) ORDER BY site")" mill
