#!/usr/bin/env bash
# A file has the plots 1.1, 1.2 and 1.10. A new column becomes REAL only "if that type holds every value unchanged".
# Expected: the table has three plots, or the import asks. CONTROL=1 has 1.11 for 1.10.
. "$(dirname "$0")/../lib.sh"
q "$T" init a || exit 2
last=1.10; [ -n "${CONTROL:-}" ] && last=1.11
printf 'id,plot,stems\n1,1.1,3\n2,1.2,4\n3,%s,5\n' $last >stems.csv
try a import stems stems.csv --key id
want "the number of plots" "$(ask a "SELECT count(DISTINCT plot) FROM stems")" 3
