#!/usr/bin/env bash
# In a sheet without a key, Ana deletes stake 21, corrects the count at stake 31 from 1 to 3, which is what stake 21 had, and adds
# a second count for stake 31 at the end. Ben has noted stake 21.
# Expected: a clash, and never Ben's note on stake 31. CONTROL=1 adds the count for stake 61.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (species TEXT, plot INTEGER, stake INTEGER, n INTEGER, note TEXT);
  INSERT INTO t (species, plot, stake, n) VALUES ('a', 2, 11, 9), ('b', 1, 21, 3), ('b', 1, 31, 1), ('c', 3, 41, 7), ('d', 4, 51, 8)"
must on office export t t.csv
printf '%s\n' species,plot,stake,n,note a,2,11,9, b,1,31,3, c,3,41,7, d,4,51,8, "b,1,$(pick 31 61),6," | saves t.csv 1 3 4 5 -
must on office sql "UPDATE t SET note = 'dug up' WHERE stake = 21"
must on office commit -m Ben
doubtful "version" office t t.csv --replace
want "the stakes with Ben's note" "$(ask office "SELECT count(*) FROM t WHERE note IS NOT NULL AND stake <> 21")" 0
