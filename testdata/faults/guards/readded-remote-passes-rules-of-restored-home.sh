#!/usr/bin/env bash
# The office locks a table after the backup, and Mal has synced since. The backup is restored. She removes her remote, adds it again, and pushes a row of that table.
# Right: the row is not on main, since her laptop knows of the lock. CASE=sync: she syncs. CASE=second: she keeps the remote, and adds the home under a second name.
# Control: she keeps her remote, and recovers the host.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY)"; rules; joins mal; must on mal sync; must on office sync
backup
must on office rule locked sites; must on office sync -m lock; must on mal sync
edit mal "INSERT INTO sites VALUES (1)"
put_back backup
if ! triggered; then
  must on mal remote recover; runs mal push; runs mal sync
elif [ "${CASE:-}" = second ]; then
  must on mal remote add share "$W/host"; runs mal push share
else
  must on mal remote remove origin; must on mal remote add origin "$W/host"; runs mal "${CASE:-push}"
fi
mend office; look
want "rows of the locked table on main" "$(ask new "SELECT count(*) FROM sites")" 0
