#!/usr/bin/env bash
# Ana corrects the plots 12E and 13E to 12 and 13 in a mailed export, and names its base.
# Expected: her edits are taken, or asked about. With CONTROL=1 the plots end in W.
. "$(dirname "$0")/../lib.sh"
e=$(pick E W)
start "CREATE TABLE t (id INTEGER PRIMARY KEY, plot TEXT); INSERT INTO t VALUES (1, '12$e'), (2, '13$e'), (3, '14$e'), (4, 'gate')" ana
must on office export t "$W/t.csv"
send office "UPDATE t SET plot = 'wall' WHERE id = 4"; must on ana sync
sed -i "s/12$e/12/; s/13$e/13/" t.csv
base=HEAD~1
imports "may be an edit" ana --update --base "$base" t "$W/t.csv"
want plots "$(ask ana "SELECT plot FROM t ORDER BY id")" "12 13 14$e wall"
