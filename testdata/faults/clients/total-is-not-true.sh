#!/usr/bin/env bash
# A total of decimal_sum IS TRUE unless it is zero, as any number is. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 'ford', 9), (2, 'mill', 0)"
sites="SELECT site FROM bills GROUP BY site HAVING $(pick decimal_sum sum)(cost)"
want "the sites that owe" "$(ask office "$sites IS TRUE")" ford
want "the sites that owe nothing" "$(ask office "$sites IS NOT TRUE")" mill
