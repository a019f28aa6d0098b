#!/usr/bin/env bash
# Two sites owe 12.50 each, one of them in two bills of 6.25. Expected: their totals of decimal_sum are one group and one distinct value.
# CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 6.25), (2, 'ford', 6.25), (3, 'mill', 12.50);
  CREATE VIEW owed AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site"
want "the sites for each total" "$(ask office "SELECT count(*) FROM owed GROUP BY total")" 2
want "the distinct totals" "$(ask office "SELECT count(DISTINCT total) FROM owed")" 1
want "the rows of SELECT DISTINCT" "$(ask office "SELECT count(*) FROM (SELECT DISTINCT total FROM owed)")" 1
