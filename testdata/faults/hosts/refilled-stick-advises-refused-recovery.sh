#!/usr/bin/env bash
# The crew's stick is wiped, and Cy, who never saw the old one, fills it again. Ben's sync with it is refused.
# Expected: if it advises `remote recover`, that works. CONTROL=1: the stick is not wiped.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben cy
for n in ben cy; do must on $n remote add stick "$W/stick"; done
save ben "INSERT INTO t VALUES (1, 'ben')" stick
triggered && rm -rf stick
save cy "INSERT INTO t VALUES (2, 'cy')" stick
refuses "$LOST|another host" ben sync stick || exit 0
grep -q 'remote recover' "$W/said" || exit 0
does ben remote recover stick; does ben sync stick
