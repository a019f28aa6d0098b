#!/usr/bin/env bash
# 0.1.0 has left a review of two branches open, in which Ana's 1 and Ben's 2 have added up to 3. Nobody has edited anything.
# Right: after the upgrade the sum is asked about, and no answer is refused for an edit by hand. Control: only Ana added.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD" ] || broke "OLD must name a build of 0.1.0"
new=$T; T=$OLD
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, c COUNTER); INSERT INTO t VALUES (1, 10, 0), (2, 10, 0)" ana ben
save office "UPDATE t SET n = 11"
clash ana "UPDATE t SET n = 12, c = c + 1 WHERE id = 1"
triggered && added=2 || added=0
clash ben "UPDATE t SET n = 13 WHERE id = 2; UPDATE t SET c = c + $added WHERE id = 1"
exits 3 on office review
T=$new
conflicts office
does office sql "UPDATE trail_conflicts SET value = ours + theirs - base WHERE column_name = 'c'"
does office resolve --theirs
want "the rows" "$(ask office "SELECT * FROM t")" "1,12,$((1 + added)) 2,13,0"
