#!/usr/bin/env bash
# M53. The office deletes the weir and gives its number to the ford, and then restores the table as it was. Ben renumbers the weir.
# Expected: his number lands, since the office has changed nothing. Control: the ford keeps its number.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ben
edit ben "UPDATE sites SET id = 7 WHERE name = 'weir'"
send office "DELETE FROM sites WHERE id = 1; UPDATE sites SET id = $(pick 1 2)"
must on office restore --from HEAD~1 sites
must on office sync -m back
lands_with ben "SELECT id FROM sites WHERE name = 'weir'" 7
