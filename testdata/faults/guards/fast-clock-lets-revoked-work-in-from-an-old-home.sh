#!/usr/bin/env bash
# P76, P16. The office restores the backup at a new address, and revokes Mal. Its clock is an hour fast. The old home comes back and takes a row of Mal's,
# which Ana fetches before she moves to the new one. Right: that row is not on main. Control: the office's clock is right.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
backup; mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
triggered && ahead=1 || ahead=0
TABLETRAIL_DATE=$(date -u -d "+$ahead hour" +%FT%TZ) must on office members revoke mal@example.org
mv down host; sleep 2
save mal "INSERT INTO t VALUES (4, 'thief')"; must on ana sync
does ana remote set origin "$W/backup"; mend ana; does office sync
want "Mal's later rows on main" "$(ask office "SELECT count(*) FROM t WHERE id > 2")" 0
