#!/usr/bin/env bash
# P63; review.md: "A rule that is relaxed lets nothing through that it has held already". After the backup Dev locks a table, with `hold backlog`. Mal's row in it
# waits, and Dev lifts the lock. The backup is restored at a new address, by the guide. The old home comes back, and the office syncs with it and then with the new one.
# Right: Mal's row still waits. Control: the lock stays.
# CASE=landed: Mal's rows had landed before Dev, who had not fetched them, set the lock. Right: they are on main, as they were. Control: Dev had fetched them.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (id INTEGER PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; joins mal; save dev "INSERT INTO t VALUES (1)"; save mal "INSERT INTO t VALUES (2)"; must on office sync; must on dev sync
backup
if [ "${CASE:-}" = landed ]; then
  right=4
  for id in 1 2 3 4; do edit mal "INSERT INTO species VALUES ($id)"; done; must on mal sync
  triggered || must on dev sync
  must on dev rule locked species; must on dev sync -m lock
else
  right=0
  must on dev rule locked species; must on dev rule hold backlog; must on dev sync -m lock
  clash mal "INSERT INTO species VALUES (1)"
  triggered && { must on dev sync; must on dev rule locked ''; must on dev sync -m unlock; }
fi
look; [ "$(ask new "SELECT count(*) FROM species")" = $right ] || broke "the old home is not as meant"

mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
mv down host
must on office remote add old "$W/host"; does office sync old; does office sync
look "$W/backup"; want "the species on main" "$(ask new "SELECT count(*) FROM species")" $right
