== one duplicate under a table's first key is one conflict row, and the other rows merge
main: CREATE TABLE t (site TEXT, species TEXT, n INTEGER); INSERT INTO t VALUES ('weir', 'mayfly', 1)
ours: ALTER TABLE t ADD PRIMARY KEY (site, species); INSERT INTO t VALUES ('ford', 'heron', 2), ('pool', 'newt', 3)
theirs: INSERT INTO t VALUES ('weir', 'mayfly', 4), ('ford', 'heron', 5), ('marsh', 'midge', 50)
conflicts: delete,t,["ford","heron"],- / delete,t,["weir","mayfly"],-
want: SELECT {ours} ->> 'n', {theirs} ->> 'n' FROM trail_conflicts => 2,5 / 1,4
do: UPDATE trail_conflicts SET take = iif(row_key LIKE '%ford%', '{ours}', '{theirs}')
done:
want: SELECT species, n FROM t => heron,2 / midge,50 / newt,3 / mayfly,4

== a duplicate under a table's first key is asked about though it is all of a side's work
main: CREATE TABLE t (site TEXT, n INTEGER); INSERT INTO t VALUES ('weir', 1)
ours: ALTER TABLE t ADD PRIMARY KEY (site)
theirs: INSERT INTO t VALUES ('weir', 4)
conflicts: delete,t,["weir"],-
do: UPDATE trail_conflicts SET value = json_object('site', 'weir', 'n', 5)
done:
want: SELECT * FROM t => weir,5

== add gives a row its corrected key and both sides' additions
main: CREATE TABLE t (code TEXT PRIMARY KEY, note TEXT, n COUNTER); INSERT INTO t VALUES ('wier', NULL, 10)
ours: UPDATE t SET n = n + 1
ours: UPDATE t SET code = 'weir', note = 'spelled'
theirs: UPDATE t SET n = n + 3
conflicts: delete,t,["wier"],-
do: UPDATE trail_conflicts SET take = 'add'
done:
want: SELECT * FROM t => weir,spelled,14

== add is no answer to a corrected key beside another edit
main: CREATE TABLE t (code TEXT PRIMARY KEY, note TEXT, n COUNTER); INSERT INTO t VALUES ('wier', NULL, 10)
ours: UPDATE t SET code = 'weir'
theirs: UPDATE t SET n = n + 3, note = 'dry'
conflicts: delete,t,["wier"],-
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT count(*) FROM trail_conflicts => 1

== a tangle's ours has a row that one branch deleted and a later answer brought back
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ours: UPDATE t SET note = 'dry' WHERE id = 1
ana: DELETE FROM t WHERE id = 2
ben: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
cy: UPDATE t SET note = 'deep' WHERE id = 2
conflicts of ana ben cy: tangle,t,[1],- / delete,t,[2],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete'
want: SELECT ours LIKE '%deep%' FROM trail_conflicts => 1
