#!/usr/bin/env bash
# Carla's row is saved without its photo, which her laptop has lost. Ben's merge brings that cell, and clashes elsewhere.
# Right: the photo is no concern of his, so his `verify` and his sync exit 0. Control: her photo is sent.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben
save carla "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo FILE)"; must on ben sync
echo weir >weir.jpg; edit carla "UPDATE counts SET n = 13 WHERE id = 1; INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
if triggered; then rm -r carla/.tabletrail/files/held/* || broke "no held file"; fi
on carla sync
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on ben pull; must on ben resolve --theirs
want "Ben's photos" "$(on ben sql --format csv "SELECT count(*) FROM photos" | tail -n 1 | tr -d '\r')" 1
on ben verify; verified=$?
on ben sync -m merge; want "the exit codes of verify and sync" "$verified $?" "0 0"
