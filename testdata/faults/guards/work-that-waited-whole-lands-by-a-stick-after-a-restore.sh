#!/usr/bin/env bash
# P63; review.md: "A rule that is relaxed lets nothing through that it has held already". After the backup Dev locks a table, with `hold backlog`. Mal's row in it
# waits, and she syncs it with the stick too. Dev lifts the lock, and syncs with the stick. The backup is restored at the same address, and Ana takes the stick's work home.
# Right: Mal's row still waits. Control: there is no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
id=0; for n in dev mal ana; do joins $n; save $n "INSERT INTO t VALUES ($((++id)))"; must on $n remote add stick "$W/stick"; done
must on dev sync; must on dev sync stick; backup
must on dev rule locked species; must on dev rule hold backlog; must on dev sync -m lock
clash mal "INSERT INTO species VALUES ('yeti')"; does mal sync stick
must on dev sync; must on dev rule locked ''; must on dev sync -m unlock; does dev sync stick
does ana sync stick
triggered && put_back backup
does ana sync; does office sync
want "the held rows on main" "$(ask office "SELECT count(*) FROM species")" 0
