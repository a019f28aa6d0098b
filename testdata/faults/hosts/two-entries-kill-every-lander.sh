#!/usr/bin/env bash
# K9. Ana saves 5,000 rows, and Ben saves a costly CHECK on that table. Both close the lid on "saved". Either entry merges at once by
# itself, but the second kills the process when it meets the first. A limit on CPU time stands in for a small laptop's memory.
# Right: one of the next three syncs lives, and the queue is then empty.
# CONTROL=1: Ana's entry has landed before Ben's is saved, so that his is deadly by itself.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT)" ana ben cy tom
save office "INSERT INTO notes VALUES (1, $BIG)"
edit ana "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 5000) INSERT INTO t SELECT i, i FROM s"
edit ben "ALTER TABLE t ADD CONSTRAINT costly CHECK (length(replace(hex(zeroblob(5000000 + n)), '0', '1')) > 0)"
edit cy "INSERT INTO notes VALUES (2, 'cy')"
saved_only ana
triggered || must on office sync
saved_only ben
saved_only cy # Ben's entry is then older than the lander, and so is rehearsed as Ana's is
for n in office tom office; do
  limited $n sync
  ((code == 0 || code == 3)) && break
done
((code == 0 || code == 3)) || wrong "three syncs in a row die, with exit $code"
want "entries left in the queue" "$(on $n fetch --json | grep -oE '"queued": ?[0-9]+' | tr -dc 0-9)" 0
