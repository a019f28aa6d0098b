#!/usr/bin/env bash
# Ana's sync is saved and still in the queue, and her laptop is gone. A backup is being copied back, and her pack has not arrived when the office syncs and
# recovers the host. The pack then arrives, and the office recovers again. Expected: Ana's row is on main or waits. CONTROL=1: the pack is there in time.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana
packs() { http "$url/surveys?list-type=2&prefix=rivers/packs/" | grep -o 'rivers/packs/[^<][^<]*'; }
save office "INSERT INTO t VALUES (1, $BIG)"; before=$(packs)
edit ana "INSERT INTO t VALUES (2, $BIG)"; saved_only ana; rm -rf ana
pack=$(packs | grep -vxF "$before") || broke "no new pack"
must http -f -o late "$url/surveys/$pack"
if triggered; then must http -f -X DELETE "$url/surveys/$pack"; fi
runs office sync; does office remote recover; does office sync
if triggered; then must http -f -X PUT --data-binary @late "$url/surveys/$pack"; fi
does office remote recover; does office sync
look $S3 --endpoint "$via"; want "Ana's row" "$(anywhere "SELECT id FROM t WHERE id = 2")" 2
