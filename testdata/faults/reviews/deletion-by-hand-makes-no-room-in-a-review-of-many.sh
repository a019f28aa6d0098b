#!/usr/bin/env bash
# R21. Ana makes the weir site 3, and Ben has added the ford as site 3. In a review that also has Cy's branch, the curator deletes the ford
# with SQL and answers `both`. Right: the weir is site 3, as in a review of one branch. Control: she reviews Ana's branch alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')" ana ben cy
save ben "INSERT INTO sites VALUES (3, 'ford'); UPDATE sites SET name = 'bog' WHERE id = 2"
clash ana "UPDATE sites SET id = 3 WHERE id = 1"
clash cy "UPDATE sites SET name = 'fen' WHERE id = 2"
if triggered; then exits 3 on office review; else exits 3 on office review $(branches office | grep ana); fi
step office sql "DELETE FROM sites WHERE id = 3"
does office sql "UPDATE trail_conflicts SET take = 'both' WHERE kind = 'tangle'"
want "the sites" "$(ask office "SELECT * FROM sites ORDER BY 1")" "2,bog 3,weir"
