#!/usr/bin/env bash
# R's write.csv quotes the headings and every text, so its bare NA can only be no value. The texts here are codes with digits.
# Expected: the one edit is imported, as 0.3.0 did. CONTROL=1 has a note that is one plain word.
. "$(dirname "$0")/../lib.sh"
note=$(pick "wet, cold" wet)
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, plot TEXT, n INTEGER, note TEXT);
  INSERT INTO t VALUES (1, 'P1', 1, NULL), (2, 'P2', 2, NULL), (3, 'P3', 3, '$note')"
must on office export t t.csv
printf '%s\n' '"id","plot","n","note"' '1,"P1",5,NA' '2,"P2",2,NA' "3,\"P3\",3,\"$note\"" | saves t.csv
works on office import t t.csv --update
want "the rows" "$(ask office "SELECT n, note IS NULL FROM t")" "5,1 2,1 3,0"
