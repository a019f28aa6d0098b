#!/usr/bin/env bash
# P89, P57. After the backup, Dev locks a table, accepts Mal's row in it, and syncs with the crew's stick. The home is lost, and the office restores the backup at a new
# address, by the guide. When the stick is back from camp, it syncs with that and with the home. Right: the accepted row is on main, as it was. Control: the restore is at the same address.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office sync -m rules
joins dev; joins mal; backup
must on dev sync; must on dev rule locked species; must on dev sync -m lock
clash mal "INSERT INTO species VALUES ('newt')"
must on dev sync; must on dev review --accept "$(on dev review --list | grep -o '^review/[^ ]*')"; must on dev sync
must on dev remote add stick "$W/stick"; must on dev sync stick

if triggered; then
  rm -r host; home=$W/backup
  must on office remote set origin "$home"; must on office remote recover; must on office remote home origin --force; must on office sync
else put_back backup; home=$W/host; fi
must on office remote add stick "$W/stick"; does office sync stick; does office sync
look "$home"; want "the rows on main" "$(ask new "SELECT name FROM species")" newt
