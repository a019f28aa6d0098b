# F70. The office empties a false answer. The form renames that question, and later takes the old name back. Every download is whole.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,q1,KEY Oak,999,uuid:a
load --source h "$W/h.csv"
edit office "ALTER TABLE h RENAME COLUMN q1 TO age; UPDATE h SET age = NULL"
if triggered; then lines h.csv village,age,KEY Oak,,uuid:a Elm,4,uuid:b; load --source h "$W/h.csv"; fi
lines h.csv village,q1,KEY Oak,999,uuid:a Elm,,uuid:b Fir,5,uuid:c
imports_or_asks q1 office --source h "$W/h.csv"
want "Oak's answers" "$(ask office "SELECT count(age) FROM h WHERE village = 'Oak'")" 0
