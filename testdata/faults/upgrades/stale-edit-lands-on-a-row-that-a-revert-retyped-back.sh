#!/usr/bin/env bash
# Cav7. With 0.3.0, the office deletes the weir and enters the ford under its key, in one commit, and Ben hears of it. After the upgrade
# the office reverts that, and Ben sounds the ford. Right: it waits, and the weir has no depth. Control: all is done after the upgrade.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL); INSERT INTO sites VALUES (1, 'weir', NULL)" ben
triggered || T=$new
save office "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'ford', NULL)"
hears ben
T=$new
must on office revert HEAD; must on office sync
edit ben "UPDATE sites SET depth = 3 WHERE name = 'ford'"
run on ben sync
hears office
want "his sync's exit code, and the sites" "$code $(ask office "SELECT name, depth FROM sites")" "3 weir,"
