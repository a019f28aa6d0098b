#!/usr/bin/env bash
# Ana and Ben both make 10 into 12, and the office into 11. In one statement the curator takes theirs for Ana, and ours for Ben.
# Right: both answers are in trail_resolutions, or Ben's row asks again. Today it says that two rows changed, logs one, and tells Ben
# nothing. Control: she takes theirs for both.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10)" ana ben
lands office "UPDATE t SET n = 11"; waits ana "UPDATE t SET n = 12"; waits ben "UPDATE t SET n = 12"
gives 3 office review
trigger && side=ours || side=theirs
must office sql "UPDATE trail_conflicts SET take = iif(source LIKE '%/ana-%', 'theirs', '$side')"
asked office && right "it asks again"
gives 0 office sync -m review
want "answers in the log" "$(ask office "SELECT count(*) FROM trail_resolutions")" 2
