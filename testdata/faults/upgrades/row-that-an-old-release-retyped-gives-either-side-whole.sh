#!/usr/bin/env bash
# Cav7. With 0.3.0, Ben deletes the weir and enters the ford under its key, in one commit. After the upgrade, the office sounds the weir
# and counts there. Right: his row waits, and each answer gives one side's row, or both sides' edits. Control: he uses UPDATE.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL, n COUNTER); INSERT INTO sites VALUES (1, 'weir', NULL, 10), (2, 'marsh', NULL, 20)" ben
edit ben "$(pick "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'ford', NULL, 10)" "UPDATE sites SET name = 'ford' WHERE id = 1");
  UPDATE sites SET n = n + 1 WHERE id = 2"
T=$new
save office "UPDATE sites SET depth = 3 WHERE id = 1; UPDATE sites SET n = n + 5"
run on ben sync; hears office
sites() { ask "$1" "SELECT name, depth, n FROM sites"; }
want "his sync's exit code, and the sites" "$code $(sites office)" "3 weir,3.0,15 marsh,,26"
exits 3 on office review
for copy in ours theirs both; do cp -r office $copy; done
export WHO=office
must on ours resolve --ours; must on theirs resolve --theirs; must on both sql "UPDATE trail_conflicts SET take = iif(ours IS base, 'theirs', 'ours')"
want "ours" "$(sites ours)" "weir,3.0,15 marsh,,26"
want "theirs" "$(sites theirs)" "ford,,10 marsh,,26"
want "both" "$(sites both)" "ford,3.0,15 marsh,,26"
