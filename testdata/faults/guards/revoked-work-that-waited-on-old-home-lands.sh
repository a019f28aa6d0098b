#!/usr/bin/env bash
# P76, P59. After Monday's backup Dev, a curator, revokes Mal, whose next sync waits. The home goes down, and the office restores the backup at a new address, by the guide.
# The old home comes back, and the office syncs with it and then with the new one. Right: Mal's row still waits. Control: the office had heard of the revocation.
# CASE=clash: nobody is revoked. Dev's edit had landed and Mal's edit of that cell waited. Right: main has Dev's value, as it had.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'first')"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; joins mal; save dev "INSERT INTO t VALUES (2, '')"; save mal "INSERT INTO t VALUES (3, '')"; must on office sync; must on dev sync
backup
for id in 4 5 6; do save dev "INSERT INTO t VALUES ($id, '')"; done
if [ "${CASE:-}" = clash ]; then right=dev; save dev "UPDATE t SET v = 'dev' WHERE id = 1"; else right=first; must on dev members revoke mal@example.org; fi
triggered || must on office sync
clash mal "UPDATE t SET v = 'mal' WHERE id = 1"

mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host
must on office remote add old "$W/host"; does office sync old; does office sync
look "$W/backup"; want "the value on main" "$(ask new "SELECT v FROM t WHERE id = 1")" $right
