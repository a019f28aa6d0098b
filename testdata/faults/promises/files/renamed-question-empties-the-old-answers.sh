# F41. The office renames the column q1 to age, and later the form renames that question too. The next download empties every old answer.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,q1,KEY Oak,30,uuid:a Ash,41,uuid:b
load --source h "$W/h.csv"
column=$(pick age years)
edit office "ALTER TABLE h RENAME COLUMN q1 TO $column"
lines h.csv village,age,KEY Oak,,uuid:a Ash,,uuid:b Elm,4,uuid:c
imports_or_asks 'age' office --source h "$W/h.csv"
want "the old answers" "$(ask office "SELECT count($column) FROM h WHERE village <> 'Elm'")" 2
