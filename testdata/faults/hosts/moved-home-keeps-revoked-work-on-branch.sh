#!/usr/bin/env bash
# Mal is revoked, and then syncs the branch north with the crew's drive. The office carries that home, where it waits. The home is then moved to the drive.
# Expected: the move is refused, or north at home still lacks her row. CONTROL=1: the home is moved to an empty folder.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins mal; save mal "INSERT INTO t VALUES (1, 'honest')"
must on office sync; must on office branch north; must on office push origin north; must on mal sync
for n in office mal; do must on $n remote add drive "$W/drive"; must on $n sync drive; done
must on office push drive north; must on office members revoke mal@example.org
must on mal switch north; edit mal "INSERT INTO t VALUES (2, 'revoked')"; does mal sync drive
does office sync drive; does office sync; runs office review --list
home=drive; triggered || { home=second; must on office remote add second "$W/second"; }
does office sync $home
refuses 'not taken|rule|review' office remote home $home && exit 0
does office sync $home; look "$W/$home"; runs new review --list
want "north at home" "$(on new sql --at origin/north --format csv "SELECT v FROM t" | tail -n +2 | tr -d '\r' | paste -sd' ')" honest
