#!/usr/bin/env bash
# A view joins totals of decimal_sum to their sites by ON, so it has two columns called site. Expected: SELECT DISTINCT * reads it,
# as in 0.3.0. So does the star of the totals alone, beside a join in brackets. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY, river TEXT); INSERT INTO sites VALUES ('ford', 'Wye');
  CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 4), (2, 'ford', 5);
  CREATE VIEW owed AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site;
  CREATE VIEW report AS SELECT * FROM owed JOIN sites ON owed.site = sites.site"
want "the report" "$(ask office "SELECT DISTINCT * FROM report")" ford,9.0,ford,Wye
want "the totals" "$(ask office "SELECT DISTINCT o.* FROM owed o JOIN (bills b JOIN sites s ON b.site = s.site) ON o.site = b.site")" ford,9.0
