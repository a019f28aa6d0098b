#!/usr/bin/env bash
# LibreOffice in German saves an export with commas between its cells, and respells texts that it took for numbers.
# The cells here are those that it wrote. Expected: the texts stay, or the import asks. CONTROL=1 has semicolons.
. "$(dirname "$0")/../lib.sh"
respelled=keep
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a'), (2, '1.000,5'), (3, '12,345%'), (4, '3.000')"
must on office export t t.csv
printf '%s\n' 'id|v' '1|z' '2|"1000,5"' $'3|"12,35\xc2\xa0%"' '4|3000' | if control; then tr -d '"' | tr '|' ';'; else tr '|' ,; fi | saves t.csv
imports "spreadsheet" office t t.csv --update
want "the texts" "$(ask office "SELECT replace(v, ',', '_') FROM t")" "z 1.000_5 12_345% 3.000"
