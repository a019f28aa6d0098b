#!/usr/bin/env bash
# The office has replaced grams with milligrams, and Ana's 5 grams for J1 wait. In the review the curator corrects J2 in both
# columns, and takes ours. Right: Ana's 5, which were turned down, are not on `main`. Today the dropped column lands again with
# her 5 in it, while she is told that the curator "chose not to have it". Control: the curator corrects only the milligrams.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, g REAL); INSERT INTO catches VALUES ('J1', 1), ('J2', 2)" ana
save office "ALTER TABLE catches ADD mg REAL; UPDATE catches SET mg = g * 1000; ALTER TABLE catches DROP g"
clash ana "UPDATE catches SET g = 5 WHERE jar = 'J1'"
exits 3 on office review
must on office sql "UPDATE catches SET mg = 6000 WHERE jar = 'J2'"
if triggered; then cleanly_refused 'column|drop' office sql "UPDATE catches SET g = 6 WHERE jar = 'J2'" && right "the edit is refused"; fi
finish office ours
must on office sync -m review
does ana sync
rows=$(ask ana "SELECT * FROM catches"); echo "$rows"
[[ $rows != *J1,5.0* ]] || wrong "the value that was turned down is on main"
