#!/usr/bin/env bash
# Ben's sync with the stick is rescued after its manifest is overwritten, and the office rejects it there. She then syncs with the home.
# Expected: his row is not on main, and her sync doesn't say that his work was merged. CONTROL=1: she leaves it waiting.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)" ben
for n in office ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
save ben "INSERT INTO t VALUES (2, $BIG)" stick; rm -rf ben
echo hello >stick/manifest; works office remote recover stick; works office sync stick
branch=$(on office review --remote stick --list | grep -o '^review/[^ ]*synced.rescued') || broke "nothing was rescued"
if triggered; then works office review --remote stick --reject "$branch" -m no; works office sync stick; fi
works office sync; grep -q 'carried.*ben.*merged' "$W/said" && wrong "rejected work is called merged"
look; want "rows on main" "$(ask new "SELECT id FROM t")" 1
