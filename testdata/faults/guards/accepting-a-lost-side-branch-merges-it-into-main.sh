#!/usr/bin/env bash
# After the backup, Ana starts north with a trial that is not meant for main, and Mal adds a row there. The backup is restored at a new address, and Mal is revoked.
# Ana's sync puts north back, and the office pushes to it whatever is rescued. Right: north has both rows, and main has neither. Control: north is from before the backup.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
triggered && backup
must on ana switch -c north; save ana "INSERT INTO t VALUES (3, 'trial')"
triggered || backup
must on mal sync; must on mal switch north; save mal "INSERT INTO t VALUES (4, 'honest')"; must on ana sync
mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
must on office members revoke mal@example.org
does ana remote set origin "$W/backup"; runs ana sync; runs ana remote recover; runs ana sync
does office sync; quiet office switch north || must on office switch -c north
for branch in $(rescued office); do does office pull origin "$branch"; does office push; done
does ana sync; look "$W/backup"
want "north's rows on main" "$(ask new "SELECT count(*) FROM t WHERE id > 2")" 0
must on new switch north; want "north's rows" "$(ask new "SELECT v FROM t WHERE id > 2")" "trial honest"
