#!/usr/bin/env bash
# Ben's saved work waits whole, and his laptop is gone. The office has shared a side branch that begins there. The home is emptied, and the office recovers it.
# Expected: his work still waits. CONTROL=1: there is no such branch.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, '')" ben
must on office rule hold backlog; must on office sync -m rules; save office "UPDATE t SET v = 'office'"
clash ben "UPDATE t SET v = 'ben'"
must on office sync; branch=$(waiting); [ -n "$branch" ] || broke "nothing waits"
if triggered; then must on office branch look "origin/$branch"; must on office push origin look; fi
rm -rf ben host; mkdir host
does office remote recover; does office sync
want "the branches that wait" "$(waiting)" "$branch"
