== a clash that was settled two ways clashes again
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 0), (2, 0)
ours: UPDATE t SET a = 1
theirs: UPDATE t SET a = 2
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs merges first: UPDATE trail_conflicts_t SET take = iif(id = 1, 'ours', 'theirs')
conflicts: cell,t,[1],a
want: SELECT base, {ours}, {theirs} FROM trail_conflicts => -,1,2
refuse: UPDATE trail_conflicts SET take = 'base'

== settling with the old value is a decision too
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 0)
ours: UPDATE t SET a = 1
theirs: UPDATE t SET a = 2
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET take = 'base'
theirs merges first: UPDATE trail_conflicts SET take = 'ours'
conflicts: cell,t,[1],a

== a delete that was settled two ways
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 0), (2, 5), (3, 7)
ours: DELETE FROM t
theirs: UPDATE t SET a = a + 2
first marks ours:
ours merges theirs: UPDATE trail_conflicts_t SET take = iif(id = 2, 'theirs', 'ours')
theirs merges first: UPDATE trail_conflicts_t SET take = iif(id = 3, 'theirs', 'ours')
conflicts: delete,t,[1],-

== a corrected key that was settled two ways
main: CREATE TABLE t (a TEXT, b TEXT, n INT, PRIMARY KEY (a, b)); INSERT INTO t VALUES ('S', 'x', 1);
  CREATE TABLE k (a TEXT, b TEXT, PRIMARY KEY (a, b)); INSERT INTO k VALUES ('S', 'x')
ours: UPDATE t SET b = 'y'; UPDATE k SET b = 'y'
theirs: UPDATE t SET b = 'z'; UPDATE k SET b = 'z'
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs merges first: UPDATE trail_conflicts SET take = 'ours'
conflicts: delete,k,["S","z"],- / delete,t,["S","z"],-
want: SELECT {ours} ->> 'b', {theirs} ->> 'b' FROM trail_conflicts => y,z / y,z
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t, k => S,y,1,S,y

== two curators each remove the other's duplicate
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT UNIQUE)
ours: INSERT INTO t VALUES (1, 'K')
theirs: INSERT INTO t VALUES (2, 'K')
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs merges first: UPDATE trail_conflicts SET take = 'ours'
conflicts: delete,t,[1],- / delete,t,[2],-

== a dropped column that was settled two ways
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t DROP COLUMN a; ALTER TABLE u RENAME TO v
theirs: UPDATE t SET a = 2; ALTER TABLE u RENAME TO w
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs merges first: UPDATE trail_conflicts SET take = 'ours'
conflicts: schema,t,-,a / schema,{v|w},-,-

== three nearest ancestors each count once
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0)
a: UPDATE t SET n = n + 1
b: UPDATE t SET n = n + 10
c: UPDATE t SET n = n + 100
ours merges a:
ours merges b:
ours merges c:
theirs merges c:
theirs merges b:
theirs merges a:
ours: UPDATE t SET n = n + 1000
theirs: UPDATE t SET n = n + 1000
conflicts:
want: SELECT n FROM t => 2111

== criss-cross twice, with a rename in between
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0)
ours: UPDATE t SET n = n + 1; ALTER TABLE t RENAME COLUMN n TO m
theirs: UPDATE t SET n = n + 1
first marks ours:
ours merges theirs:
theirs merges first:
ours: UPDATE t SET m = m + 1
theirs: UPDATE t SET m = m + 1
second marks ours:
ours merges theirs:
theirs merges second:
theirs: UPDATE t SET m = m + 1
conflicts:
want: SELECT m FROM t => 5

== a counter that two people settled alike counts on from there
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)
theirs: INSERT INTO t VALUES (1, 2), (2, 2), (3, 2), (4, 2), (5, 2)
first marks ours:
ours merges theirs: UPDATE trail_conflicts SET value = 3
theirs merges first: UPDATE trail_conflicts_t SET value = iif(id = 4, 2, 3)
ours: UPDATE t SET n = n + 1 WHERE id IN (2, 3); ALTER TABLE t RENAME n TO m; DELETE FROM t WHERE id = 5
ours: UPDATE t SET m = m + 10 WHERE id = 3; INSERT INTO t VALUES (5, 3)
theirs: UPDATE t SET n = n + 1 WHERE id IN (2, 4)
conflicts: cell,t,[4],m
want: SELECT m FROM t WHERE id <> 4 => 3 / 5 / 14 / 3

== two bases add one row, and a third removes the first one's
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: INSERT INTO t VALUES (1, 1)
caz marks ana
ana: INSERT INTO u VALUES (1)
ana: INSERT INTO u VALUES (2)
ana: INSERT INTO u VALUES (3)
caz: DELETE FROM t
ben: INSERT INTO u VALUES (4)
ben: INSERT INTO u VALUES (5)
ben: INSERT INTO t VALUES (1, 4)
ours marks caz
ours merges ana
ours merges ben
theirs marks ben
theirs: DELETE FROM t
theirs merges caz
theirs merges ana
conflicts: delete,t,[1],-

== two curators settle a count alike, and each edits another row in that merge
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: UPDATE t SET n = 20 WHERE id = 1
ben: UPDATE t SET n = n + 3 WHERE id = 1
ours marks ana:
theirs marks ana:
ours: INSERT INTO u VALUES (1)
theirs: INSERT INTO u VALUES (2)
ours merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = n + 1 WHERE id = 2
theirs merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = 7 WHERE id = 3
conflicts:
want: SELECT n FROM t => 23 / 11 / 7

== two curators settle a count alike, and each types one number into another count in that merge
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: UPDATE t SET n = 20 WHERE id = 1
ben: UPDATE t SET n = n + 3 WHERE id = 1
ours marks ana:
theirs marks ana:
ours: INSERT INTO u VALUES (1)
theirs: INSERT INTO u VALUES (2)
ours merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = 11 WHERE id = 2
theirs merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = 11 WHERE id = 2
conflicts: cell,t,[2],n

== two curators settle a count alike, and each adds a sighting to it in that merge
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: UPDATE t SET n = 20
ben: UPDATE t SET n = n + 3
ours marks ana:
theirs marks ana:
ours: INSERT INTO u VALUES (1)
theirs: INSERT INTO u VALUES (2)
ours merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = n + 1
theirs merges ben: UPDATE trail_conflicts SET take = 'add'; UPDATE t SET n = n + 1
conflicts: cell,t,[1],n
