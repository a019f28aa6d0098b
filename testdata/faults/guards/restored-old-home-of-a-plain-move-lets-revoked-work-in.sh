#!/usr/bin/env bash
# P76. The home is moved without force, and Mal is revoked at the new one. The old server is then restored from a backup of before the move. Mal and Ana
# have missed the move. Mal syncs a row there, and Ana fetches it before she moves on. Right: it is not on main. Control: the old server is not restored.
# CASE=stick: Mal syncs with the stick too, and the office takes that to the new home.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
backup
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
must on office members revoke mal@example.org
triggered && put_back backup
sleep 2; edit mal "INSERT INTO t VALUES (4, 'thief')"; runs mal sync; ! triggered || ((code == 0)) || broke "her row didn't land on the restored host"
if [ "${CASE:-}" = stick ]; then
  for n in mal office; do must on $n remote add stick "$W/stick"; does $n sync stick; done
else
  if triggered; then must on ana sync; else [[ $(on ana sync 2>&1) == *"has moved"* ]] || broke "she is not told of the move"; fi
  does ana remote set origin "$W/second"; mend ana
fi
does office sync second
look "$W/second"; want "Mal's later rows on main" "$(ask new "SELECT count(*) FROM t WHERE id > 2")" 0
