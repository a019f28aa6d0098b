#!/usr/bin/env bash
# Ben's sync is saved, only Ana fetches it, and his laptop is lost. The manifest is then damaged. Ana runs `remote recover`, and her laptop is lost before it syncs.
# The office syncs, recovers and cleans up. Right: Ben's row, whose pack was sound on the host, is on main or waits. Control: Ana syncs first.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
save ben "INSERT INTO t VALUES (1, $BIG)"; rm -rf ben; must on ana sync
truncate -s -1 host/manifest
does ana remote recover
triggered || does ana sync
rm -rf ana
does office sync; does office remote recover; does office sync
echo "before cleanup: $(ls host/packs | wc -l) packs"
does office gc --remote --grace 0s; does office remote recover; does office sync; does office verify --remote
echo "after cleanup: $(ls host/packs | wc -l) packs"
look; want "Ben's row" "$(anywhere "SELECT id FROM t")" 1
