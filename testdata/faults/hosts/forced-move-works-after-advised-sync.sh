#!/usr/bin/env bash
# The office revokes Ben, and the home dies. A forced move to a drive with Ana's work is refused, so the office names an empty host, as advised.
# Expected: that works, and the deletion that Ben then syncs does not land. CONTROL=1: the drive has no work of its own.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins ana; joins ben
save ana "INSERT INTO t VALUES (1, 'ana')"; save ben "INSERT INTO t VALUES (2, 'ben')"; must on office sync
for n in ana ben; do must on $n sync; must on $n remote add drive "$W/drive"; must on $n sync drive; done
triggered && save ana "INSERT INTO t VALUES (3, 'ana')" drive
must on office members revoke ben@example.org; must on office sync
rm -rf host; must on office remote add drive "$W/drive"
home=drive
if refuses "empty host" office remote home drive --force; then
  home=next; for n in office ben; do must on $n remote add next "$W/next"; done; must on office remote home next --force
fi
edit ben "DELETE FROM t"; runs ben sync $home
does office sync $home
look "$W/$home"; want "rows that had landed" "$(ask new "SELECT id FROM t WHERE id < 3")" "1 2"
! triggered || want "Ana's row from the drive" "$(ask new "SELECT v FROM t WHERE id = 3")" ana
