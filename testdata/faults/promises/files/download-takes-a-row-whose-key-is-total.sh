# F91. Somebody adds a row of totals to a download, with its label under KEY. Right: it is refused. Wrong: the sum doubles.
# CONTROL=1: a real submission has those numbers.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv KEY,n uuid:a,12 uuid:b,7 uuid:c,31; load --source h "$W/h.csv"
lines h.csv KEY,n uuid:a,12 uuid:b,7 uuid:c,31 "$(pick Total uuid:d),50"
imports_or_asks totals office --source h "$W/h.csv"
want "the sum" "$(ask office "SELECT sum(n) FROM h")" "$(pick 50 100)"
