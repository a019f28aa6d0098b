#!/usr/bin/env bash
# Y164. Ann reverts her sheet of five birds, and one row of that waits, since Bob has corrected it. Bob imports his own sheet of
# twelve birds, of which three were on hers by chance. Right: it comes in, or the refusal says how to bring it in now.
# CONTROL=1: two were on hers.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, species TEXT, n INTEGER)" ann bob
sheet() { echo species,n; printf '%s,1\n' "$@"; }
sheet heron gull tern coot crow >hers.csv
must on ann import birds "$PWD/hers.csv"; must on ann commit -m sheet; hers=$(last ann); hears ann bob
save bob "UPDATE birds SET n = 2 WHERE species = 'gull'"
must on ann revert "$hers"; exits 3 on ann sync; hears bob
sheet rook swan coot wren owl gull jay kite "$(pick crow lark)" duck teal smew >his.csv
run on bob import birds "$PWD/his.csv"
((code == 0)) || refused same-as || wrong "another sheet is refused, with no way to bring it in"
((code == 0)) || must on bob import birds "$PWD/his.csv" --same-as none
want "his twelve birds, and her corrected one" "$(ask bob "SELECT n, count(*) FROM birds GROUP BY n ORDER BY n")" "1,12 2,1"
