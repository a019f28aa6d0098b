#!/usr/bin/env bash
# Ana, a member, empties a locked table by a slip, and syncs with the crew's drive, which applies no rules. The home is then lost, and the
# curator names that drive the home with --force. Expected: that is refused, or the table keeps its rows on main until a curator has accepted the work.
# CONTROL=1: the old home still works, and the same command is refused.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE species (id INTEGER PRIMARY KEY); INSERT INTO species VALUES (1), (2), (3)"
must on office rule locked species; rules; joins ana
for n in office ana; do must on $n remote add drive "$W/drive"; must on $n sync drive; done
save ana "DELETE FROM species" drive
triggered && rm -rf host
refuses 'not taken|rule|review|locked' office remote home drive --force && exit 0
does office sync drive; runs office review --list
look "$W/drive"
want "rows of the locked table at home" "$(ask new "SELECT count(*) FROM species")" 3
