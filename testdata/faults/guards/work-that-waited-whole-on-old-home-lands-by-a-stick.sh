#!/usr/bin/env bash
# P63; review.md: "A rule that is relaxed lets nothing through that it has held already". After the backup Dev locks a table, with `hold backlog`. Mal's row in it
# waits, and she syncs it with the stick too. Dev lifts the lock. The backup is restored at a new address, and the old home comes back.
# The office syncs with the old home, the stick and the new home. Right: Mal's row still waits. Control: the office leaves the stick out.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (id INTEGER PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; joins mal; save dev "INSERT INTO t VALUES (1)"; save mal "INSERT INTO t VALUES (2)"; must on office sync; must on dev sync
backup
must on dev rule locked species; must on dev rule hold backlog; must on dev sync -m lock
clash mal "INSERT INTO species VALUES (1)"; must on mal remote add stick "$W/stick"; does mal sync stick
must on dev sync; must on dev rule locked ''; must on dev sync -m unlock
mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host
must on office remote add old "$W/host"; does office sync old
triggered && { must on office remote add stick "$W/stick"; does office sync stick; }
does office sync
look "$W/backup"; want "the species on main" "$(ask new "SELECT count(*) FROM species")" 0
