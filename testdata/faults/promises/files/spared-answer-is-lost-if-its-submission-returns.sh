# F81. After a renaming, a submission is missing from one download with --replace, and is back in the next.
# Right: its spared answer is there, or it clashes. CONTROL=1: the question is not renamed.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,q1,KEY Oak,30,uuid:a Ash,41,uuid:b
load --source h "$W/h.csv" --replace
edit office "ALTER TABLE h RENAME COLUMN q1 TO age"
head="village,$(pick age q1),KEY" oak="Oak,$(pick '' 30),uuid:a" ash="Ash,$(pick '' 41),uuid:b"
lines h.csv $head $oak $ash Elm,4,uuid:c; load --source h "$W/h.csv" --replace
lines h.csv $head $oak Elm,4,uuid:c; imports_or_asks age office --source h "$W/h.csv" --replace; must on office commit -m night
lines h.csv $head $oak $ash Elm,4,uuid:c Fir,5,uuid:d; imports_or_asks age office --source h "$W/h.csv" --replace
want "the ages" "$(ask office "SELECT age FROM h")" "30 41 4 5"
