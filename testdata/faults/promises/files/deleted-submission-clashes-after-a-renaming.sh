# F71. After a question is renamed, the server's deletion of any older submission clashes, though the office never touched that row.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,q1,KEY Oak,30,uuid:a Ash,41,uuid:b
load --source h "$W/h.csv" --replace
edit office "ALTER TABLE h RENAME COLUMN q1 TO $(pick age years)"
lines h.csv village,age,KEY Oak,,uuid:a Ash,,uuid:b Elm,4,uuid:c
load --source h "$W/h.csv" --replace
lines h.csv village,age,KEY Oak,,uuid:a Elm,4,uuid:c
run on office import --source h "$W/h.csv" --replace
want "the exit code" "$code" 0
want "the villages" "$(ask office "SELECT village FROM h")" "Oak Elm"
