#!/usr/bin/env bash
# K12. The office has deleted lab. Ana, who is on lab and has no new commit, syncs over a link on which writes are then lost.
# Right: a sync that prints "saved" exits 0 or 3, whatever the link does next. CONTROL=1: lab is not deleted.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'old')"
must on office switch -c lab; save office "UPDATE t SET note = 'lab'"
must "$T" clone $S3 ana --endpoint "$via"; must on ana switch lab
must on office switch main
if triggered; then must on office push --delete origin lab; fi
rule link drop '^PUT '; runs ana sync --timeout 4s; lift link
! grep -q '^saved' "$W/said" || ((code == 0 || code == 3)) || wrong "it printed saved, and exits $code"
