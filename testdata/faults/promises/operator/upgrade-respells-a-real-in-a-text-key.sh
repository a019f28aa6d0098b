#!/usr/bin/env bash
# Q21. A script upserts a count under a TEXT key that it gives as the number 0.00005. It runs once with 0.5.0 ($OLD5), and once after
# the upgrade. Right: one row with the count 2, or a refusal. CONTROL=1: both runs are with the new program.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "OLD5 must name a build of edda767b"; T=$(pick "$OLD5" "$NEW")
start "CREATE TABLE sieves (mesh TEXT PRIMARY KEY, n COUNTER)"
add="INSERT INTO sieves VALUES (0.00005, 1) ON CONFLICT DO UPDATE SET n = n + 1"
save office "$add"
new
run on office sql "$add"
refused "does not fit" && right "it is refused"
ask office "SELECT * FROM sieves"
want "the counts" "$(ask office 'SELECT n FROM sieves')" 2
