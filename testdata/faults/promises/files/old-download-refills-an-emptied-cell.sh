# T86. F70 with a download under the question's new name that 0.5.0 took. After the upgrade, one under the old name refills a cell that the office emptied.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
alone
lines h.csv village,q1,KEY Oak,999,uuid:a
load --source h "$W/h.csv"
edit office "ALTER TABLE h RENAME COLUMN q1 TO age; UPDATE h SET age = NULL"
lines h.csv village,age,KEY Oak,,uuid:a Elm,4,uuid:b; load --source h "$W/h.csv"
T=$NEW
lines h.csv village,q1,KEY Oak,999,uuid:a Elm,,uuid:b Fir,5,uuid:c
imports_or_asks q1 office --source h "$W/h.csv"
want "Oak's answers" "$(ask office "SELECT count(age) FROM h WHERE village = 'Oak'")" 0
