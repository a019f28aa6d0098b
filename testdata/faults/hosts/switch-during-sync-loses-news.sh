#!/usr/bin/env bash
# K10. The office rejects Ana's held row. While her next sync downloads, she switches to another branch, and later she switches back.
# Right: that sync or her next one tells her of the rejection. CONTROL=1: she stays on main.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'old')" ana
save office "UPDATE t SET note = 'office'"
clash ana "UPDATE t SET note = 'ana'"
must on office fetch; must on office review --reject "$(waiting)" -m "Wrong jar"
must on office sync; save office "INSERT INTO t VALUES (2, $BIG)"
must on ana branch trial
rule link hold 'GET .*/packs/'; begin ana sync; caught link
if triggered; then must on ana switch trial; fi
lift link; wait $pid || broke "her sync failed: $(cat ana.said)"
{ on ana switch main; on ana sync; } >>ana.said 2>&1; cat ana.said
grep -q 'Wrong jar' ana.said || wrong "no sync tells her of the rejection"
