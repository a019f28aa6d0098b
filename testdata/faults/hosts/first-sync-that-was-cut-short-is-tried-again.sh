#!/usr/bin/env bash
# H69. Ana's first sync with a stick, and the office's with a new bucket, end between their uploads and their swaps.
# Right: the office's next sync goes through, and so does Ben's with the stick, though he lacks Ana's last commit.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
serve bucket; proxy link; [ -n "$url" ] && [ -n "$via" ] || broke "no address"
must "$T" init office; must on office remote add origin $S3 --endpoint "$via"
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)"
cut_short() { triggered || return 0; rule link drop 'PUT .*/manifest'; begin "$@"; caught link; stop $pid; lift link; }
cut_short office sync
does office sync
for n in ana ben; do must "$T" clone $S3 $n --endpoint "$via"; must on $n remote add stick s3://surveys/stick --endpoint "$via"; done
edit ana "INSERT INTO t VALUES (2, $BIG)"
cut_short ana sync stick
does ben sync stick; does ana sync stick; does ben sync stick
want "Ben's rows" "$(ask ben "SELECT id FROM t")" "1 2"
