#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5, and both add row 2, with the depths 0 and 7. The curator keeps our 0 in that cell,
# and then takes their default. Right: the cell is 0, or asks again. Today it is 7, and the log says that ours was kept.
# Control: she answers in the other order.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0; INSERT INTO t VALUES (2, 0)"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5; INSERT INTO t VALUES (2, 7)"
exits 3 on office review
cell() { must on office sql "UPDATE trail_conflicts SET take = 'ours' WHERE row_key = '[2]'"; }
triggered && cell
cleanly_refused 'answer|decided' office resolve --theirs --where "row_key IS NULL" && right "the answer is refused"
triggered || cell
asked office "row_key = '[2]'" && right "it asks again"
want "the depth" "$(ask office "SELECT depth FROM t WHERE id = 2")" 0
