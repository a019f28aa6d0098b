#!/usr/bin/env bash
# All three add `depth`: the office and Ben as TEXT, and Ana as INTEGER. The curator takes Ana's type. She is then asked about the office's
# 'shallow' and Ben's 'deep', and takes ours for all. Right: Ben's value, which she turned down, stays out or is asked about again.
# Today it lands. Control: the office's depth is '3', which fits.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)" ana ben
triggered && depth=shallow || depth=3
save office "ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = '$depth', n = 1 WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INTEGER"
clash ben "ALTER TABLE t ADD depth TEXT; UPDATE t SET n = 2 WHERE id = 1; UPDATE t SET depth = 'deep' WHERE id = 2"
exits 3 on office review
step office resolve --theirs --where "source LIKE '%/ana-%'"
conflicts office
asked office "theirs = 'deep'" || broke "Ben's value is not asked about"
does office resolve --ours
asked office "row_key = '[2]'" && right "it asks again"
want "the depth of row 2" "$(ask office "SELECT ifnull(depth, 'none') FROM t WHERE id = 2")" none
