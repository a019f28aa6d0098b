#!/usr/bin/env bash
# Cav7. With 0.3.0, the office deletes the weir and enters the ford under its key, in one commit. After the upgrade, Ben syncs the weir's depth.
# Right: it waits, and the ford has no depth. Control: the office does that after the upgrade.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL); INSERT INTO sites VALUES (1, 'weir', NULL)" ben
triggered || T=$new
save office "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'ford', NULL)"
T=$new
edit ben "UPDATE sites SET depth = 3 WHERE name = 'weir'"
run on ben sync
hears office
want "his sync's exit code, and the fords that have a depth" "$code $(ask office "SELECT count(depth) FROM sites WHERE name = 'ford'")" "3 0"
