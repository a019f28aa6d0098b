#!/usr/bin/env bash
# An export gets two new rows, one with a typed key and one without. It is imported, an old cell is corrected, and it is imported again.
# Expected: "importing a file again brings only what was edited since", with no question, as in 0.3.0. CONTROL=1 types no key.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, species TEXT, n INTEGER, who TEXT); INSERT INTO t VALUES (1, 'weir', 'DM', 3, 'ana'), (2, 'ford', 'DO', 4, 'ana')"
must on office export t "$W/t.csv"
printf '%s\n' "$(pick 3 ''),mill,PP,5,ana" ,pool,PB,6,ana >>t.csv
must on office import t "$W/t.csv" --update
must on office commit -m first
sed -i 's/weir,DM,3/weir,DM,30/' t.csv
works on office import t "$W/t.csv" --update
want "the rows and their sum" "$(ask office "SELECT count(*), sum(n) FROM t")" 4,45
