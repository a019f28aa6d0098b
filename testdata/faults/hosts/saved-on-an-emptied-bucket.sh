#!/usr/bin/env bash
# A lifecycle rule or a slip deletes the bucket's packs, and leaves its manifest. Laptops that are up to date go on working.
# Expected: no sync, push or status says that work is saved, and after the advised recovery a new clone has it all.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)" ana ben cy
edit ana "INSERT INTO t VALUES (2, 'small')"; edit ben "INSERT INTO t VALUES (3, $BIG)"
if triggered; then
  erase packs/
  for try in "ana sync" "ben push" "cy sync" "cy push" "ben sync"; do
    runs $try
    ((code == 1 || code == 6)) && grep -q recover "$W/said" && ! grep -q '^saved' "$W/said" || wrong "the loss was not noticed"
  done
  quiet cy fetch; runs cy status; grep -q "may not be saved" "$W/said" || wrong "a fetch has ended the warning"
  does office remote recover
fi
for who in ana ben cy; do does $who sync; done
runs cy status; ! grep -q "may not be saved" "$W/said" || wrong "the warning stays"
look $S3 --endpoint "$via"; want "the rows" "$(ask new "SELECT id FROM t ORDER BY id")" "1 2 3"
