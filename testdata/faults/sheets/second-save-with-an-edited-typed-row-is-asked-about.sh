#!/usr/bin/env bash
# An export gets two new rows, one with a typed key and one without. It is imported, the first is corrected, and it is imported again.
# Expected: "importing a file again brings only what was edited since", once she has said that it is a later save. CONTROL=1 corrects an old row, which needs no question.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, species TEXT, n INTEGER, who TEXT); INSERT INTO t VALUES (1, 'weir', 'DM', 3, 'ana'), (2, 'ford', 'DO', 4, 'ana')"
must on office export t "$W/t.csv"
printf '%s\n' 3,mill,PP,5,ana ,pool,PB,6,ana >>t.csv
must on office import t "$W/t.csv" --update
must on office commit -m first
sed -i "$(pick s/PP,5/PP,6/ s/DM,3/DM,4/)" t.csv
$(pick later_save "works imported") office t "$W/t.csv" --update
want "the rows and their sum" "$(ask office "SELECT count(*), sum(n) FROM t")" 4,19
