#!/usr/bin/env bash
# Dev's laptop is revoked. The host is restored, Bo syncs, and Ana tells of the revocation. Dev's syncs of main wait,
# but he can still write over a shared side branch, or delete it. In the control there is no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
must on bo switch -c north; save bo "INSERT INTO t VALUES ('north')"; must on bo switch main
for name in ana bo dev; do must on $name sync; done
backup; must on office members revoke dev@example.org; must on ana sync
triggered && put_back backup
save bo "INSERT INTO t VALUES ('b')"; mend ana
runs dev fetch; runs dev push --delete north
look; want "rows on north" "$(on new sql --at origin/north --format csv "SELECT count(*) FROM t WHERE id = 'north'" | tail -n 1 | tr -d '\r')" 1
