# M60. The office corrects the weir with REPLACE ... SELECT from another table, and deletes the marsh. Ben deletes the marsh too.
# Expected: the marsh goes, or his deletion waits. Control: the office corrects the weir with UPDATE, and nothing may wait.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
  ; CREATE TABLE fixes (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO fixes VALUES (1, 'weir', 'deep')" ben
edit ben "DELETE FROM sites WHERE name = 'marsh'"
enter office "$(pick "REPLACE INTO sites SELECT * FROM fixes" "UPDATE sites SET note = 'deep'") WHERE id = 1"
send office "DELETE FROM sites WHERE name = 'marsh'"
"$(pick lands_or_waits lands_with)" ben "SELECT name FROM sites" "weir ford"
