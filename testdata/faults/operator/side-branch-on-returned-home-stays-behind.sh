#!/usr/bin/env bash
# P68, P89. After Monday's backup Ben syncs the branch north, and his laptop is lost. The home goes down, and the office restores the backup at a new address, by the guide.
# The old home comes back, and the office syncs with it and then with the new one, twice. Right: the new home has Ben's row. Control: Ben worked on main.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'first')" ben
backup
branch=main; if triggered; then branch=north; must on ben switch -c north; fi
save ben "INSERT INTO t VALUES (2, 'ben')"; rm -rf ben

mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host
must on office remote add old "$W/host"
for _ in 1 2; do does office sync old; does office sync; done
look "$W/backup"; want "Ben's row at home" "$(on new sql --at origin/$branch --format csv "SELECT v FROM t WHERE id = 2" | tail -n 1 | tr -d '\r')" ben
