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
conflicts:
want: SELECT * FROM t => 1,Weir,1 / 2,ford,4

== a count is back at its number, and another row's key is used again
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 4)
theirs: UPDATE t SET n = 0 WHERE id = 1
theirs: UPDATE t SET n = n + 1 WHERE id = 1
ours: DELETE FROM t WHERE id = 2
ours: INSERT INTO t VALUES (2, 'spring', 4)
conflicts:
want: SELECT * FROM t => 1,weir,1 / 2,spring,4
