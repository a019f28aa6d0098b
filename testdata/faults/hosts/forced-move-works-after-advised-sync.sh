#!/usr/bin/env bash
# The office revokes Ben, and the home dies. A forced move to a drive with Ana's work is refused, so the office syncs with it and names it again.
# Expected: that works, and the deletion that Ben then syncs does not land. CONTROL=1: the drive has no work of its own.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ana; joins ben
save ana "INSERT INTO t VALUES (1, 'ana')"; save ben "INSERT INTO t VALUES (2, 'ben')"; must on office sync
for n in ana ben; do must on $n sync; must on $n remote add drive "$W/drive"; must on $n sync drive; done
triggered && save ana "INSERT INTO t VALUES (3, 'ana')" drive
must on office members revoke ben@example.org; must on office sync
rm -rf host; must on office remote add drive "$W/drive"
refused "sync" office remote home drive --force && { must on office sync drive; must on office remote home drive --force; }
edit ben "DELETE FROM t"; runs ben sync drive
works office sync drive
look "$W/drive"; want "rows that had landed" "$(ask new "SELECT id FROM t WHERE id < 3")" "1 2"
