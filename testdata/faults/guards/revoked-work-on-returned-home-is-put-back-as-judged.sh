#!/usr/bin/env bash
# P76. The home goes down, the office restores a backup at a new address, and then revokes Mal. The old home comes back, and Mal syncs a row there. Ana, who is still
# at that address, fetches it, and then follows the guide to the new home, and the advice of her sync. Right: Mal's row is not on main, since she wrote it after she was revoked.
# Control: Ana goes to the new home first, and adds the old one as a carrier. CASE=empty: the office names an empty folder, and no recovery is asked for.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
backup; mv host down
if [ "${CASE:-}" = empty ]; then rm -r backup; must on office remote remove origin; must on office remote add origin "$W/backup"
else must on office remote set origin "$W/backup"; must on office remote recover; fi
must on office remote home origin --force; must on office sync
must on office members revoke mal@example.org
mv down host
save mal "INSERT INTO t VALUES (3, 'thief')"
triggered && must on ana sync
does ana remote set origin "$W/backup"; mend ana
triggered || { must on ana remote add old "$W/host"; does ana sync old; does ana sync; }
does office sync; runs office verify --merges
want "the revoked laptop's rows on main" "$(ask office "SELECT count(*) FROM t WHERE v = 'thief'")" 0
