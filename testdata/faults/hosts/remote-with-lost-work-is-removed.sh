#!/usr/bin/env bash
# Ben's branch north is lost with a restore, and so is his laptop. The office has it, and recovers the host. Before it syncs, it removes the remote and adds it again.
# Right: the removal is refused, or north comes back all the same. Control: it keeps the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ben
backup; must on ben switch -c north; save ben "INSERT INTO t VALUES (1)"; must on office sync; put_back backup
refuses "$LOST" office sync || broke "the restore went unnoticed"; must on office remote recover
if triggered && ! refuses "$LOST" office remote remove origin; then must on office remote add origin "$W/host"; fi
does office sync
look; want "the rows on north" "$(on new sql --at origin/north --format csv "SELECT id FROM t" | tail -n 1 | tr -d '\r')" 1
