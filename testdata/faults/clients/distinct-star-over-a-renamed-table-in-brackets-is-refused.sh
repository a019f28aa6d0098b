#!/usr/bin/env bash
# N50. A join of totals of decimal_sum has one renamed table in brackets. Expected: SELECT DISTINCT * reads it, as in 0.3.0.
# CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 9);
  CREATE VIEW owed AS SELECT site AS place, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site"
want "the rows" "$(ask office "SELECT count(*) FROM (SELECT DISTINCT * FROM owed o JOIN (bills b) ON o.place = site)")" 1
