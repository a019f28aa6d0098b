== a count is back at its number, and its key goes to a new row with an equal count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t VALUES (1, 'spring', 1)
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,1 / 2,ford,4

== a count is back at its number, and its row is deleted, put back and renamed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t VALUES (1, 'weir', 1)
ours: UPDATE t SET name = 'Weir' WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,Weir,1 / 2,ford,4

== a count is back at its number, and another row's key is used again
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 2
ours: INSERT INTO t VALUES (2, 'spring', 4)
conflicts:
want: SELECT * FROM t => 1,weir,1 / 2,spring,4

== a count is back at its number, and its key goes to a new row with an equal count that is then renumbered
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t VALUES (1, 'spring', 1)
ours: UPDATE t SET id = 8 WHERE id = 1
conflicts: delete,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,1 / 2,ford,4 / 8,spring,1

== a count is back at its number, and a refill puts a row with an equal count under its key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1); CREATE TABLE list (name TEXT); INSERT INTO list VALUES ('spring')
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t; INSERT INTO t SELECT 1, name, 1 FROM list
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,1

== a count is back at its number, and a new row with an equal count is renumbered to its key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t VALUES (8, 'spring', 1)
ours: UPDATE t SET id = 1 WHERE id = 8
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,1 / 2,ford,4

== a count is back at its number, and its table is made again with another row of an equal count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DROP TABLE t
ours: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'spring', 1)
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,1

== a count is back at its number, and an untraced rebuild swaps its row with one of an equal count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 1)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO u SELECT * FROM (SELECT 3 - id, name, n FROM t WHERE id = 2); DROP TABLE t; ALTER TABLE u RENAME TO t
conflicts: tangle,t,[1],-

== a count is back at its number, and its table is plainly rebuilt
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 1)
theirs: UPDATE t SET n = n - 1 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO u SELECT id, name, n FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
conflicts:
want: SELECT * FROM t => 1,weir,1 / 2,ford,1

== a count is back at its number, and a committed copy takes its table's place
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 1)
theirs: UPDATE t SET n = n - 1 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO u SELECT * FROM t
ours: DROP TABLE t; ALTER TABLE u RENAME TO t
conflicts:
want: SELECT * FROM t => 1,weir,1 / 2,ford,1
