# F42. A source has --column status=state. When that question leaves the form, the flag takes ODK's own Status, and every old answer is emptied.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
question=$(pick status health)
lines h.csv "tree,$question,KEY,Status" oak,dead,uuid:a, ash,alive,uuid:b,
load --source h "$W/h.csv" --column "$question=state"
lines h.csv tree,KEY,Status oak,uuid:a, ash,uuid:b, elm,uuid:c,
imports_or_asks 'status' office --source h "$W/h.csv"
want "the old answers" "$(ask office "SELECT count(state) FROM h")" 2
