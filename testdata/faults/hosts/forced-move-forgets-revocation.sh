#!/usr/bin/env bash
# Ana's honest work is on the crew's drive. The office revokes Ben's stolen laptop, and then the home dies. The office names the drive, and is told that it is the home.
# The thief syncs there before the office does. Expected: his deletion doesn't land. CONTROL=1: the drive has no work of its own.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins ana; joins ben
save ana "INSERT INTO t VALUES (1, 'ana')"; save ben "INSERT INTO t VALUES (2, 'ben')"; must on office sync
for n in ana ben; do must on $n sync; must on $n remote add drive "$W/drive"; must on $n sync drive; done
triggered && save ana "INSERT INTO t VALUES (3, 'ana')" drive
must on office members revoke ben@example.org; must on office sync
rm -rf host; must on office remote add drive "$W/drive"
refuses 'sync|empty' office remote home drive --force && exit 0
edit ben "DELETE FROM t"; runs ben sync drive
does office sync drive
look "$W/drive"; want "rows that had landed" "$(ask new "SELECT id FROM t WHERE id < 3")" "1 2"
