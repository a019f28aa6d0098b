#!/usr/bin/env bash
# Ana and Ben both make 10 into 12, and the office into 11. In one statement the curator takes theirs for Ana, and ours for Ben.
# Right: both answers are in trail_resolutions, or Ben's row asks again. Today it says that two rows changed, logs one, and tells Ben
# nothing. Control: she takes theirs for both.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10)" ana ben
save office "UPDATE t SET n = 11"; clash ana "UPDATE t SET n = 12"; clash ben "UPDATE t SET n = 12"
exits 3 on office review
triggered && side=ours || side=theirs
does office sql "UPDATE trail_conflicts SET take = iif(source LIKE '%/ana-%', 'theirs', '$side')"
asked office && right "it asks again"
must on office sync -m review
want "answers in the log" "$(ask office "SELECT count(*) FROM trail_resolutions")" 2
