#!/usr/bin/env bash
# P76, P63, P89. After the backup Dev, a curator, revokes Mal. Mal's next sync waits at home, and she syncs it with the stick too.
# Dev syncs with both. The backup is restored, and Ana, who noticed nothing, syncs with the stick and then with the home.
# Right: Mal's row still waits. Control: there is no restore.
# CASE=lock: Dev locks a table instead, and Ana hears of that through the stick. Her own row in it must wait.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
id=0; for n in dev mal ana; do joins $n; save $n "INSERT INTO t VALUES ($((++id)))"; must on $n remote add stick "$W/stick"; done
must on dev sync; must on dev sync stick; backup
if [ "${CASE:-}" = lock ]; then
  must on dev rule locked species; must on dev sync -m lock; must on dev sync stick
  must on ana sync stick; edit ana "INSERT INTO species VALUES ('yeti')"
else
  must on dev members revoke mal@example.org
  clash mal "INSERT INTO species VALUES ('yeti')"; does mal sync stick
  must on dev sync; does dev sync stick
fi

triggered && put_back backup
does ana sync stick; does ana sync
does office sync
want "the forbidden rows on main" "$(ask office "SELECT count(*) FROM species")" 0
