#!/usr/bin/env bash
# P89, P18. Dev moves the home, and Ana follows. Both hosts are then lost. The office, which missed the move, restores a backup of the first at a new address,
# by the guide. Right: Ana's laptop doesn't call that another survey. Control: the office had heard of the move.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" dev ana; backup
must on dev remote add second "$W/second"; must on dev sync second; must on dev remote home second
must on ana remote set origin "$W/second"; save ana "INSERT INTO t VALUES (1)"
triggered || { must on office remote set origin "$W/second"; must on office sync; }
rm -r host second
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
runs ana remote set origin "$W/backup"
grep -qE "$ANOTHER" "$W/said" && wrong "it is called another survey"
exit 0
