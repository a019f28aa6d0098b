#!/usr/bin/env bash
# P76; hosts.md: "If the new home has meanwhile revoked somebody or made a rule stricter, it judges again all that laptops bring from the old one".
# The office restores the backup at a new address, and revokes Mal. The old home comes back, and Mal starts the branch north there.
# Ana fetches it before she moves to the new one. Right: Mal's row is not on north. Control: north is from before the backup.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on mal sync
must on mal switch -c north; triggered || save mal "INSERT INTO t VALUES (3, '')"
must on office sync; backup; mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
must on office members revoke mal@example.org
mv down host; save mal "INSERT INTO t VALUES (4, 'thief')"; must on ana sync
does ana remote set origin "$W/backup"; mend ana
look "$W/backup"; want "Mal's later row on north" "$(on new sql --at origin/north --format csv "SELECT v FROM t" 2>/dev/null | grep -c thief)" 0
