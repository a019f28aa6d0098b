#!/usr/bin/env bash
# LibreOffice in German drops the point between thousands from a text that is a number. With "detect special numbers" it also rounds
# a percentage, and completes a date. The cells here are those that it wrote.
# Expected: the texts stay, or the import asks. CONTROL=1 has the texts as they were.
. "$(dirname "$0")/../lib.sh"
texts=(3.000 1.000,5 12,345% "Mai 12" "12. Mai" 31.12. wahr)
saved=(3000 1000,5 $'12,35\xc2\xa0%' 01.05.12 12.05.27 31.12.27 WAHR)
control && saved=("${texts[@]}")
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (0, 'a')$(for i in "${!texts[@]}"; do echo ", ($i + 1, '${texts[i]}')"; done)"
must on office export t t.csv
{ echo 'id;v'; echo '0;z'; for i in "${!saved[@]}"; do echo "$((i + 1));${saved[i]}"; done; } >t.csv
imports "spreadsheet" office t t.csv --update
want "the texts" "$(ask office "SELECT group_concat(replace(v, ',', '_'), ' ') FROM t")" "z ${texts[*]//,/_}"
