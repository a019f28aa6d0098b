#!/usr/bin/env bash
# LibreOffice in German, with "detect special numbers", saves the text 5% as 5,00 % with a no-break space.
# Expected: the text stays, or the import asks. CONTROL=1 has the English 5.00%.
. "$(dirname "$0")/../lib.sh"
respelled=keep
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, cover TEXT, n INTEGER); INSERT INTO t VALUES (1, '5%', 1), (2, 'trace', 2)"
must on office export t t.csv
printf 'id;cover;n\n1;%s;1\n2;trace;3\n' "$(pick $'5,00\xc2\xa0%' 5.00%)" | saves t.csv
imports "spreadsheet" office t t.csv --update
want "the rows" "$(ask office "SELECT cover, n FROM t")" "5%,1 trace,3"
