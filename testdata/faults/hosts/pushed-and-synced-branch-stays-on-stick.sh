#!/usr/bin/env bash
# Ana pushes her branch to the stick, and then syncs it there. Ben syncs with the stick, and then with the home.
# Right: the home has the branch, since it was synced with the stick. Today it stays behind. Control: she only syncs.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana ben
for n in ana ben; do quiet $n remote add stick "$PWD/stick"; quiet $n sync stick || exit 2; done
quiet ana switch -c north; quiet ana sql "INSERT INTO t VALUES (1)"; quiet ana commit -m Week || exit 2
[ -n "$CONTROL" ] || quiet ana push stick north || exit 2
on ana sync stick || exit 2
quiet ben sync stick; on ben status; on ben sync; quiet office fetch
want "the rows of north at home" "$(on office sql --at origin/north --format csv "SELECT id FROM t" 2>&1 | tail -1 | tr -d '\r')" 1
