#!/usr/bin/env bash
# Ben pushes a side branch. The manifest is overwritten, the office recovers the host, and Ben puts his branch back. Its commit also waits for main, as rescued.
# It was never meant for main, so the office rejects that. Later she merges the side branch. Expected: main gets Ben's row, or the merge says why not.
# CONTROL=1: the manifest is left alone.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)" ben
must on ben switch -c north; edit ben "INSERT INTO t VALUES (2, $BIG)"; must on ben push origin north
triggered && echo hello >host/manifest
does office remote recover; does office sync; does ben sync; does office sync
for branch in $(waiting); do does office review --reject "$branch" -m "it belongs on north"; does office sync; done
save ben "INSERT INTO t VALUES (3, 'later')"; does office sync
runs office merge origin/north; grep -qiE 'reject|turned down' "$W/said" && exit 0
does office sync; want "rows on main" "$(ask office "SELECT id FROM t")" "1 2 3"
