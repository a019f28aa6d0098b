#!/usr/bin/env bash
# P76, P89. After the backup, Mal lands a row. The office restores the backup at a new address, and revokes her two seconds later. The old home comes back and
# takes a second row of hers, which Ana fetches before she moves to the new one. Only clocks could tell the two rows apart.
# Right: both wait, nobody is warned, and a curator's word lands them. Control: there is no second row.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
warnings() { on "$1" status --json | python3 -c 'import json, sys; print(json.load(sys.stdin).get("warnings") or [])'; }
calm() { local n; for n in office ana; do want "warnings on $n" "$(warnings $n)" "[]"; done; }
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
backup; save mal "INSERT INTO t VALUES (3, 'honest')"; mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
sleep 2; must on office members revoke mal@example.org
mv down host; sleep 1
rows=1; triggered && { save mal "INSERT INTO t VALUES (4, 'thief')"; rows=2; }
must on ana sync
does ana remote set origin "$W/backup"; mend ana
does office sync; runs office verify --merges; want "the exit code of verify" $code 0
want "Mal's later rows on main" "$(ask office "SELECT count(*) FROM t WHERE id > 2")" 0
want "her rows that wait" "$(ask office "SELECT count(*) FROM trail_held WHERE author LIKE 'mal%'")" $rows
calm
does office review --accept "$(waiting)"; does office sync
runs ana sync; want "the exit code of Ana's sync" $code 0
runs ana verify --merges; want "the exit code of verify" $code 0
want "the honest row on main" "$(ask ana "SELECT v FROM t WHERE id = 3")" honest
calm
