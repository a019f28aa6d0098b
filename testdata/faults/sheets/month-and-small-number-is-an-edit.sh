#!/usr/bin/env bash
# LibreOffice in British English, with "detect special numbers", reads the text "May 12" as May 2012 and saves 01/05/12.
# The lines here are those that it wrote. Expected: the texts stay, as in 0.3.0, or the import asks. CONTROL=1 has "May 45".
. "$(dirname "$0")/../lib.sh"
respelled=keep
n=$(pick 12 45)
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, batch TEXT, n INTEGER); INSERT INTO t VALUES (1, 'May $n', 1), (2, 'May-$n', 2), (3, 'other', 3)"
must on office export t t.csv
printf '%s\n' id,batch,n 1,01/05/$n,1 2,01/05/$n,2 3,other,4 | saves t.csv
imports "spreadsheet" office t t.csv --update
want "the rows" "$(ask office "SELECT batch, n FROM t")" "May $n,1 May-$n,2 other,4"
