== cells of one row merge, and one that both changed clashes alone
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, c TEXT); INSERT INTO t VALUES (1, 1, 1, 'x'), (2, 2, 2, NULL)
ours: UPDATE t SET a = 10, c = NULL WHERE id = 1; UPDATE t SET c = '' WHERE id = 2
theirs: UPDATE t SET b = 20, c = '' WHERE id = 1; UPDATE t SET c = '' WHERE id = 2
conflicts: cell,t,[1],c
want: SELECT base, {ours}, quote({theirs}), {our_author}, {their_author} FROM trail_conflicts => x,-,'',ours,theirs
refuse: DELETE FROM trail_conflicts
refuse: UPDATE trail_conflicts SET ours = 1
refuse: UPDATE trail_conflicts SET take = 'mine'
refuse: UPDATE trail_conflicts SET take = 'ours', value = 'y'
do: UPDATE trail_conflicts SET take = NULL
do: UPDATE trail_conflicts SET take = 'base'
done:
want: SELECT * FROM t => 1,10,20,x / 2,2,2,
want: SELECT row_key, column_name, base, take, result, decided_by FROM trail_resolutions => [1],c,x,base,x,curator

== NULL is a value, unless the column refuses it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT NOT NULL CHECK (b < 9)); INSERT INTO t VALUES (1, 1, 1)
ours: UPDATE t SET a = 2, b = 2
theirs: UPDATE t SET a = 3, b = 3
conflicts: cell,t,[1],a / cell,t,[1],b
refuse: UPDATE trail_conflicts SET value = NULL
refuse: UPDATE trail_conflicts SET value = 'many'
refuse: UPDATE trail_conflicts SET value = 9
do: UPDATE trail_conflicts SET value = iif(column_name = 'a', NULL, '4')
done:
want: SELECT a, b, typeof(b) FROM t => -,4,integer

== editing a cell in conflict doesn't settle it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: UPDATE t SET a = 2
theirs: UPDATE t SET a = 3
conflicts: cell,t,[1],a
do: UPDATE t SET a = 7
do: ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME COLUMN a TO b; ALTER TABLE u ALTER COLUMN b TYPE REAL
want: SELECT id, table_name, column_name FROM trail_conflicts_u WHERE id = 1 => 1,u,b
refuse: UPDATE trail_conflicts SET take = 'theirs'
refuse: UPDATE trail_conflicts SET value = ours + theirs
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM u => 1,7.0

== conflicts join on their key, and a rolled back decision is none
main: CREATE TABLE t (kind TEXT, n INT, a INT, PRIMARY KEY (kind, n)); INSERT INTO t VALUES ('x', 1, 1), ('y', 2, 1);
  CREATE TABLE fixes (kind TEXT PRIMARY KEY, a INT); INSERT INTO fixes VALUES ('y', 50)
ours: UPDATE t SET a = 2
theirs: UPDATE t SET a = 3
conflicts: cell,t,["x",1],a / cell,t,["y",2],a
do: BEGIN; UPDATE trail_conflicts SET value = 0; ROLLBACK
do: UPDATE trail_conflicts_t SET value = f.a FROM fixes f WHERE f.kind = key_kind
want: SELECT key_kind, n, kind FROM trail_conflicts_t => x,1,cell
want: SELECT a FROM t WHERE kind = 'y' => 50

== a deleted row can come back as any row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b BLOB); INSERT INTO t VALUES (1, 1, x'01'), (2, 2, NULL)
ours: DELETE FROM t
theirs: UPDATE t SET a = a + 10
conflicts: delete,t,[1],- / delete,t,[2],-
want: SELECT base, {ours}, {theirs} FROM trail_conflicts_t WHERE id = 1 => {"id":1,"a":1,"b":"01"},-,{"id":1,"a":11,"b":"01"}
refuse: UPDATE trail_conflicts SET value = 5
do: UPDATE trail_conflicts_t SET value = iif(id = 1, json_set({theirs}, '$.a', 99), NULL)
done:
want: SELECT * FROM t => 1,99,01

== an edit that was taken back doesn't fight a delete
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: DELETE FROM t
theirs: UPDATE t SET a = 2
theirs: UPDATE t SET a = 1
conflicts:
want: SELECT * FROM t =>

== taking the edit undoes the correction of the key
main: CREATE TABLE t (s TEXT, sp TEXT, n INT, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S', 'midge', 30)
ours: UPDATE t SET sp = 'fly'; INSERT INTO t VALUES ('T', 'midge', 30), ('T', 'newt', 30)
theirs: UPDATE t SET n = 34
conflicts: delete,t,["S","midge"],-
want: SELECT {ours} ->> 'sp' FROM trail_conflicts => fly
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => S,midge,34 / T,midge,30 / T,newt,30

== a corrected key against a delete
main: CREATE TABLE t (code TEXT PRIMARY KEY, ring TEXT UNIQUE); INSERT INTO t VALUES ('a', 'K1'), ('b', 'K2')
ours: UPDATE t SET code = 'z' WHERE code = 'a'; DELETE FROM t WHERE code = 'b'
theirs: DELETE FROM t
conflicts: delete,t,["a"],-
do: UPDATE trail_conflicts SET take = 'base'
done:
want: SELECT * FROM t => a,K1

== two corrections of one key don't also clash over a unique value
main: CREATE TABLE t (code TEXT PRIMARY KEY, ring TEXT UNIQUE); INSERT INTO t VALUES ('a', 'K1')
ours: UPDATE t SET code = 'b'
theirs: UPDATE t SET code = 'c'
conflicts: delete,t,["a"],-

== the same correction on both sides is no clash
main: CREATE TABLE t (s TEXT, sp TEXT, n INT, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S', 'midge', 30), ('T', 'midge', 30)
ours: UPDATE t SET sp = 'fly'
theirs: UPDATE t SET sp = iif(s = 'S', 'fly', 'gnat')
conflicts: delete,t,["T","midge"],-

== a new row with other cells is no correction
main: CREATE TABLE t (s TEXT, sp TEXT, n INT, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S', 'midge', 30)
ours: DELETE FROM t; INSERT INTO t VALUES ('S', 'fly', 31), ('T', 'gnat', 30)
theirs: DELETE FROM t
conflicts:

== rows that are all key are corrected too
main: CREATE TABLE t (a TEXT, b TEXT, PRIMARY KEY (a, b)); INSERT INTO t VALUES ('S', 'x')
ours: UPDATE t SET b = 'y'
theirs: UPDATE t SET b = 'z'
conflicts: delete,t,["S","x"],-

== counters clash on NULL, on overflow and against a delete
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER);
  INSERT INTO t VALUES (1, NULL), (2, 5), (3, 9223372036854775806), (4, 5), (5, 5), (6, -9000000000000000000), (7, NULL)
ours: UPDATE t SET n = 1 WHERE id IN (1, 7); UPDATE t SET n = NULL WHERE id IN (2, 5); UPDATE t SET n = n + 1 WHERE id IN (3, 4);
  UPDATE t SET n = n + 9000000000000000000 WHERE id = 6; UPDATE t SET n = n + 9000000000000000000 WHERE id = 6
theirs: UPDATE t SET n = 1 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id IN (2, 3, 6); DELETE FROM t WHERE id = 4; UPDATE t SET n = NULL WHERE id = 5
conflicts: cell,t,[1],n / cell,t,[2],n / cell,t,[3],n / delete,t,[4],-
want: SELECT n FROM t WHERE id > 4 => - / 9000000000000000001 / 1

== counters that add up past a check
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n >= 0)); INSERT INTO t VALUES (1, 5)
ours: UPDATE t SET n = n - 3
theirs: UPDATE t SET n = n - 3
conflicts: check,t,[1],n
want: SELECT n FROM t => -1
do: UPDATE trail_conflicts SET value = 0
done:

== without a key, a row that one side typed in again may be one that the other deleted
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 1), ('x', 1), ('y', 2)
ours: DELETE FROM t WHERE a = 'x'; INSERT INTO t VALUES ('x', 1); UPDATE t SET n = 3 WHERE a = 'y'
theirs: DELETE FROM t WHERE a = 'x'; UPDATE t SET a = 'z'
conflicts: delete,t,*,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t ORDER BY a => x,1 / z,3

== the author is whoever wrote the value that stands
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)
ana: UPDATE t SET a = 1
ben: UPDATE t SET b = 1
caz: UPDATE t SET a = 2
ours merges ana:
ours merges ben:
ours merges caz: UPDATE trail_conflicts_t SET take = 'ours' WHERE id = 1; UPDATE trail_conflicts SET value = 7
dev: UPDATE t SET a = 9
theirs marks dev:
theirs: UPDATE t SET b = 9 WHERE id = 1
conflicts: cell,t,[1],a / cell,t,[1],b / cell,t,[2],a
want: SELECT {our_author}, {their_author} FROM trail_conflicts => ana,dev / ben,theirs / ours,dev

== each side deletes another count of 1, which is no duplicate
main: CREATE TABLE t (visit INTEGER, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO t VALUES (1, 'heron', 1), (1, 'egret', 1), (1, 'coot', 2)
ours: DELETE FROM t WHERE species = 'heron'
theirs: DELETE FROM t WHERE species = 'egret'
conflicts:
want: SELECT species FROM t => coot

== each side deletes another copy of a row, and they differ in a made-up UUID
main: CREATE TABLE t (id INTEGER PRIMARY KEY, species TEXT, tag UUID DEFAULT (uuid())); INSERT INTO t (id, species) VALUES (1, 'heron'), (2, 'heron')
ours: DELETE FROM t WHERE id = 1
theirs: DELETE FROM t WHERE id = 2
conflicts: delete,t,[1],-
