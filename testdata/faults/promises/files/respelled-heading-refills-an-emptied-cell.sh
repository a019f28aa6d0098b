# F70. The office empties a false answer. The heading is respelled in a download of only the new submissions, and then a whole one comes.
# Right: the cell stays empty, since the server never changed it. Wrong: the false answer is back, with no word.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,Age,KEY Oak,999,uuid:a
load --source h "$W/h.csv"
edit office "UPDATE h SET age = NULL"
lines h.csv "village,$(pick age Age),KEY" Elm,4,uuid:b
load --source h "$W/h.csv"
lines h.csv "village,$(pick age Age),KEY" Oak,999,uuid:a Elm,4,uuid:b Fir,5,uuid:c
imports_or_asks age office --source h "$W/h.csv"
want "the ages" "$(ask office "SELECT village, age FROM h")" "Oak, Elm,4 Fir,5"
