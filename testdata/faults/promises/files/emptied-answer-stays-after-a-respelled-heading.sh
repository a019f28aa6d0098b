# F82. A heading is respelled in a download of only the new submissions. The next whole one empties an old answer, and repeats another.
# Right: that cell is emptied, or it asks. Wrong: the answer stays, with no word. CONTROL=1: the heading is not respelled.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,Age,KEY Oak,999,uuid:a Ash,41,uuid:x; load --source h "$W/h.csv"
lines h.csv "village,$(pick age Age),KEY" Elm,4,uuid:b; load --source h "$W/h.csv"
lines h.csv "village,$(pick age Age),KEY" Oak,,uuid:a Ash,41,uuid:x Elm,4,uuid:b Fir,5,uuid:c
imports_or_asks age office --source h "$W/h.csv"
want "the ages" "$(ask office "SELECT count(age) FROM h")" 3
