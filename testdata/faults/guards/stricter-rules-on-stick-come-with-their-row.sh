#!/usr/bin/env bash
# P63, P89. The home is moved, and backed up. Dev then locks a table, and Ana hears of that through the stick. The backup is restored, and she syncs a row
# of that table. Right: it waits. Control: there is no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
must on office remote remove origin; must on office remote remove second; must on office remote add origin "$W/second"; must on office sync
id=0; for n in dev ana; do joins $n; save $n "INSERT INTO t VALUES ($((++id)))"; must on $n remote add stick "$W/stick"; done
must on dev sync; must cp -a second backup
must on dev rule locked species; must on dev sync -m lock; must on dev sync stick
must on ana sync stick; edit ana "INSERT INTO species VALUES ('yeti')"
if triggered; then rm -r second; must cp -a backup second; fi
does ana sync stick; does ana sync; does office sync
want "the locked rows on main" "$(ask office "SELECT count(*) FROM species")" 0
