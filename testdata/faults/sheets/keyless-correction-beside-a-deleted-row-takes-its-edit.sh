#!/usr/bin/env bash
# In a sheet without a key, Ana deletes stake 21 and corrects the count at stake 31 from 1 to 3, which is what stake 21 had.
# Ben has noted stake 21. The saved row is one cell away from each of the two old ones.
# Expected: a clash, and never Ben's note on stake 31. CONTROL=1 corrects the count to 4.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (species TEXT, plot INTEGER, stake INTEGER, n INTEGER, note TEXT);
  INSERT INTO t (species, plot, stake, n) VALUES ('a', 2, 11, 9), ('b', 1, 21, 3), ('b', 1, 31, 1), ('c', 3, 41, 7), ('d', 4, 51, 8)"
must on office export t t.csv
printf '%s\n' species,plot,stake,n,note a,2,11,9, "b,1,31,$(pick 3 4)," c,3,41,7, d,4,51,8, | saves t.csv 1 3 4 5
must on office sql "UPDATE t SET note = 'dug up' WHERE stake = 21"
must on office commit -m Ben
doubtful "version" office t t.csv --replace
want "the stakes with Ben's note" "$(ask office "SELECT count(*) FROM t WHERE note IS NOT NULL AND stake <> 21")" 0
