#!/usr/bin/env bash
# P68, P99. With 0.2.0 ($OLD2), Ben syncs the branch north with the crew's stick, and his laptop is lost. Ana upgrades, and syncs with the stick and then with the home.
# Right: the home has his row. Control: the crew had the new release all along.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T; triggered && T=${OLD2:?give a build of 0.2.0}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'first')" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
must on ben switch -c north; save ben "INSERT INTO t VALUES (2, 'ben')" stick; rm -rf ben
T=$new; must on ana remote home origin; does ana sync stick; does ana sync; does ana status
look; want "Ben's row at home" "$(on new sql --at origin/north --format csv "SELECT v FROM t WHERE id = 2" | tail -n 1 | tr -d '\r')" ben
