#!/usr/bin/env bash
# Two curators move the home at the same time, each to another host. Tom's last swap is slow, and the office's move ends first.
# Expected: Tom's move is refused and he can go on syncing, or his host is the only home. CONTROL=1: Tom begins after the office has ended.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"
must on office rule curators office@example.org,tom@example.org; must on office sync -m rules
proxy slow; [ -n "$via" ] || broke "no proxy"; must "$T" clone $S3 tom --endpoint "$via"; must also tom
must on office remote add north "$W/north"; must on office sync north
must on tom remote add south "$W/south"; must on tom sync south
if triggered; then rule slow hold 'PUT .*/manifest'; begin tom remote home south; caught slow; fi
must on office remote home north
if triggered; then lift slow; else begin tom remote home south; fi
wait $pid; moved=$?; echo "Tom's move exits $moved"; cat tom.said
edit tom "INSERT INTO t VALUES (1, 'tom')"; does tom sync south --json
if ! grep -q '"home":true' "$W/said"; then ((moved != 0)) || wrong "he was told that south is the home, and it is not"; exit 0; fi
edit office "INSERT INTO t VALUES (2, 'office')"; runs office sync north --json
grep -q '"home":true' "$W/said" && wrong "the survey has two homes"
exit 0
