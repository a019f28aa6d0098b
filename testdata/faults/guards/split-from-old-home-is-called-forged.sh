#!/usr/bin/env bash
# P77, P86. After Monday's backup a table is locked, and Mal's row in it is held. The office restores the backup at a new address. The old home comes back, and Cy, who has
# joined and has no work yet, carries its work over. Right: nobody is accused. Control: Cy has landed a row before.
# CASE=empty: the office names an empty folder.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; joins mal; joins cy
triggered || save cy "INSERT INTO t VALUES (1)"
backup
must on dev sync; must on dev rule locked species; must on dev sync -m lock; clash mal "INSERT INTO species VALUES ('yeti')"
mv host down
if [ "${CASE:-}" = empty ]; then rm -r backup; must on office remote remove origin; must on office remote add origin "$W/backup"
else must on office remote set origin "$W/backup"; runs office remote recover; fi
must on office remote home origin --force; must on office sync
mv down host
must on cy remote set origin "$W/backup"; must on cy sync; must on cy remote add old "$W/host"; does cy sync old; does cy sync
does office sync; runs office verify --merges; want "the exit code of verify" $code 0
