#!/usr/bin/env bash
# The office has dropped a table, and Ana's new row in it waits, beside Ben's clash elsewhere. The curator corrects another row of
# that table, and takes ours. Right: Ana's row, which was turned down, is not on `main`. Today the table lands again with her row,
# while she is told that the curator "chose not to have it". Control: the curator edits nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE old (jar TEXT PRIMARY KEY, g REAL); INSERT INTO old VALUES ('J1', 1); CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)" ana ben
save office "DROP TABLE old; UPDATE t SET n = 1"
clash ana "INSERT INTO old VALUES ('J2', 5)"
clash ben "UPDATE t SET n = 2"
exits 3 on office review
if triggered; then cleanly_refused 'table|drop' office sql "UPDATE old SET g = 6 WHERE jar = 'J1'" && right "the edit is refused"; fi
finish office ours
must on office sync -m review
does ana sync
[[ $(ask ana "SELECT * FROM old" 2>/dev/null) != *J2* ]] || wrong "the row that was turned down is on main"
