#!/usr/bin/env bash
# M60. The office corrects the weir with REPLACE ... SELECT, and deletes the marsh in the same commit. Ben deletes the marsh too.
# Expected: the marsh goes, or his deletion waits. Control: the office corrects the weir with UPDATE, and nothing may wait.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
edit ben "DELETE FROM sites WHERE name = 'marsh'"
enter office "$(pick "REPLACE INTO sites SELECT id, name, 'deep' FROM sites" "UPDATE sites SET note = 'deep'") WHERE id = 1"
send office "DELETE FROM sites WHERE name = 'marsh'"
"$(pick lands_or_waits lands_with)" ben "SELECT name FROM sites" "weir ford"
