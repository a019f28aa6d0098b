#!/usr/bin/env bash
# Ana has three commits of 12 MB that Ben lacks. Her first sync with a new carrier has uploaded its packs, and has not swapped yet: it is slow, or her lid is closed.
# Right: Ben's first sync with that carrier goes through, and so does her next. Control: her commits are small, and fit in one pack.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
serve bucket; proxy link; [ -n "$url" ] && [ -n "$via" ] || broke "no address"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB)" ana ben
for n in ana ben; do must on $n remote add camp s3://surveys/camp --endpoint "$via"; done
rows=30; triggered && rows=3000
for k in 1 2 3; do edit ana "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < $rows) INSERT INTO t SELECT i + $k * 10000, randomblob(4000) FROM s"; done
rule link drop 'PUT .*/manifest'; begin ana sync camp; caught link; stop $pid; lift link
edit ben "INSERT INTO t VALUES (1, CAST('ben' AS BLOB))"
does ben sync camp; does ana sync camp
want "Ana's rows" "$(ask ana "SELECT count(*) FROM t")" $((3 * rows + 1))
