== edits follow a key that gained a column
main: CREATE TABLE t (s TEXT PRIMARY KEY, p TEXT, n COUNTER, m INT); INSERT INTO t VALUES ('a', 'y', 1, 0), ('b', 'x', 2, 0), ('d', 'x', 2, 0)
ours: CREATE TABLE x (s TEXT, p TEXT, n COUNTER, m INT, PRIMARY KEY (p, s)); INSERT INTO x  SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
ours: UPDATE t SET n = n + 1, m = 1 WHERE s = 'a'; INSERT INTO t VALUES ('a', 'z', 7, 0)
theirs: UPDATE t SET n = n + 1, m = 2 WHERE s = 'a'; INSERT INTO t VALUES ('c', 'w', 3, 0); DELETE FROM t WHERE s = 'd'
conflicts: cell,t,["y","a"],m
want: SELECT {our_author} LIKE 'ours%', {their_author} LIKE 'theirs%' FROM trail_conflicts => 1,1
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => c,w,3,0 / b,x,2,0 / a,y,3,2 / a,z,7,0

== a new key column has what the migration gave each row, and its default in new rows
main: CREATE TABLE t (s TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 1), ('b', 2)
ours: CREATE TABLE x (s TEXT, stage TEXT DEFAULT 'adult', n INT, PRIMARY KEY (s, stage)); INSERT INTO x (s, n) SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t;
  UPDATE t SET stage = 'larva' WHERE s = 'a'
theirs: UPDATE t SET n = 9 WHERE s = 'a'; INSERT INTO t VALUES ('c', 3); DELETE FROM t WHERE s = 'b'
conflicts:
want: SELECT * FROM t => a,larva,9 / c,adult,3

== correcting the old key doesn't undo what was written in the new one
main: CREATE TABLE t (s TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 1)
ours: CREATE TABLE x (s TEXT, stage TEXT DEFAULT 'adult', n INT, PRIMARY KEY (s, stage)); INSERT INTO x (s, n) SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t; UPDATE t SET stage = 'larva'
theirs: UPDATE t SET s = 'b'
conflicts: schema,t,-,-

== a row that went two ways under a new key is not counted twice
main: CREATE TABLE t (s TEXT PRIMARY KEY, p TEXT, n INT); INSERT INTO t VALUES ('a', 'x', 1)
ours: CREATE TABLE x (s TEXT, p TEXT, n INT, PRIMARY KEY (s, p)); INSERT INTO x  SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t; UPDATE t SET p = 'y', n = 2
theirs: UPDATE t SET p = 'z', n = 3
conflicts: schema,t,-,-

== rows that would share the new key
main: CREATE TABLE t (s TEXT, p TEXT, PRIMARY KEY (s, p)); INSERT INTO t VALUES ('a', 'x')
ours: CREATE TABLE x (s TEXT PRIMARY KEY, p TEXT); INSERT INTO x  SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: INSERT INTO t VALUES ('a', 'y')
conflicts: schema,t,-,-

== a table gets a key, and another loses its own and clashes whole
main: CREATE TABLE t (s TEXT, n INT); INSERT INTO t VALUES ('a', 1), ('b', 2); CREATE TABLE u (s TEXT PRIMARY KEY, n INT); INSERT INTO u SELECT * FROM t
ours: ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (s); ALTER TABLE u DROP PRIMARY KEY
theirs: UPDATE t SET n = 5 WHERE s = 'a'; INSERT INTO t VALUES ('c', 3); UPDATE u SET n = 6 WHERE s = 'b'; ALTER TABLE t ADD g INT DEFAULT 4
conflicts: schema,u,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => a,5,4 / b,2,4 / c,3,4
want: SELECT * FROM u ORDER BY s => a,1 / b,6

== two sightings don't become one when their table gets a key
main: CREATE TABLE t (s TEXT, n INT); INSERT INTO t VALUES ('coot', 1)
ours: INSERT INTO t VALUES ('heron', 1); ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (s)
theirs: INSERT INTO t VALUES ('heron', 1)
conflicts: delete,t,["heron"],-

== a laptop goes on under the old key after a made-up one came
main: CREATE TABLE t (s TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('a', 1), ('b', 2)
ours: ALTER TABLE t ADD id UUID DEFAULT (uuid()); ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (id); CREATE UNIQUE INDEX names ON t (s)
theirs: INSERT INTO t VALUES ('c', 3)
ours merges theirs:
ours: UPDATE t SET n = n + 10
theirs: UPDATE t SET n = n + 100 WHERE s > 'a'; INSERT INTO t VALUES ('d', 4)
conflicts:
want: SELECT s, n, length(id) FROM t ORDER BY s => a,11,36 / b,112,36 / c,113,36 / d,4,36

== a table without a key is given UUIDs
main: CREATE TABLE t (s TEXT, n INT); INSERT INTO t VALUES ('a', 1), ('a', 1), ('b', 2), ('c', 3)
ours: ALTER TABLE t ADD id UUID DEFAULT (uuid()); ALTER TABLE t ADD PRIMARY KEY (id)
theirs: INSERT INTO t VALUES ('a', 1); UPDATE t SET n = 5 WHERE s = 'b'; DELETE FROM t WHERE s = 'c'
conflicts:
want: SELECT s, n FROM t ORDER BY s => a,1 / a,1 / a,1 / b,5

== the old key stays unique beside the new one
main: CREATE TABLE t (s TEXT PRIMARY KEY, ring TEXT); INSERT INTO t VALUES ('a', 'K1'), ('b', 'K2')
ours: ALTER TABLE t ADD id INTEGER; UPDATE t SET id = iif(s = 'a', 1, 2); ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (id);
  CREATE UNIQUE INDEX rings ON t (ring)
theirs: UPDATE t SET ring = 'K1' WHERE s = 'b'
conflicts: unique,t,[1],ring / unique,t,[2],ring
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, s, ring FROM t => 1,a,K1 / 2,b,K1

== a new foreign key means the old key
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2), (2, 1)
ours: CREATE TABLE x (a INT, b INT PRIMARY KEY); INSERT INTO x  SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: CREATE TABLE c (a INT REFERENCES t); INSERT INTO c VALUES (1)
conflicts: schema,c,-,- / schema,t,-,-
do: UPDATE trail_conflicts SET take = '{theirs}' WHERE table_name = 't'
done:
want: SELECT b FROM c JOIN t USING (a) => 2

== a key that was turned down doesn't make later work clash
main: CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INT); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)
ana: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (site)
ours: INSERT INTO t VALUES (3, 'weir', 1); UPDATE t SET site = 'fen' WHERE id = 2
ours merges ana: UPDATE trail_conflicts SET take = 'ours'
theirs: UPDATE t SET n = 23 WHERE id = 2
conflicts:
want: SELECT * FROM t WHERE id = 2 => 2,fen,23

== rows that swap keys while the table has none keep their IDs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INT); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 10)
ours: ALTER TABLE t DROP PRIMARY KEY; UPDATE t SET id = 3 - id; ALTER TABLE t ADD PRIMARY KEY (id)
theirs: UPDATE t SET n = 23 WHERE id = 2
conflicts: tangle,t,[2],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,10 / 2,marsh,23

== ours displaces a row that has come to its parent's key since
main: CREATE TABLE p (id INTEGER PRIMARY KEY, code TEXT UNIQUE); CREATE TABLE c (id INTEGER PRIMARY KEY, code TEXT REFERENCES p (code))
main: INSERT INTO p VALUES (1, 'weir')
ours: INSERT INTO c VALUES (1, 'weir')
theirs: DELETE FROM p
conflicts of theirs: foreign_key,c,[1],code
do: INSERT INTO p VALUES (7, 'ford'); UPDATE p SET id = 1
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM p, c => 1,weir,1,weir

== backlogs from before a new key, all at once
main: CREATE TABLE t (s TEXT, n COUNTER, m INT, id INTEGER PRIMARY KEY); INSERT INTO t VALUES ('a', 0, 0, 1)
ours: UPDATE t SET n = n + 1
ana: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (s)
ana: UPDATE t SET n = n + 10, m = 1
ben: UPDATE t SET n = n + 100, m = 2
conflicts of ana ben: cell,t,["a"],m
want: SELECT * FROM t => a,111,1,1

== rows that were edited in a rebuilt table without a key
main: CREATE TABLE t (s TEXT, n INT, m INT); INSERT INTO t VALUES ('a', 1, 1), ('b', 2, 2), ('c', 3, 3), ('d', 4, 4)
ours: CREATE TABLE x (s TEXT, n REAL, m INT); INSERT INTO x  SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t;
  UPDATE t SET n = 0.5 WHERE s < 'd'; UPDATE t SET m = 0 WHERE s = 'c'
theirs: UPDATE t SET m = 9 WHERE s = 'a'; DELETE FROM t WHERE s IN ('b', 'c')
conflicts: delete,t,*,- / delete,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t ORDER BY s => a,0.5,9 / d,4.0,4

== a corrected key writes nothing in a dropped column
main: CREATE TABLE t (s TEXT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES ('x', 1, 1)
ours: ALTER TABLE t DROP a
theirs: UPDATE t SET s = 'y'
conflicts:
want: SELECT * FROM t => y,1

== a second row like a corrected one does write in a dropped column
main: CREATE TABLE t (s TEXT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES ('x', 1, 1)
ours: ALTER TABLE t DROP a
theirs: UPDATE t SET s = 'y'; INSERT INTO t VALUES ('z', 1, 1)
conflicts: schema,t,-,a

== a new child is not read by its parent's new key
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2), (2, 1); CREATE TABLE c (id INTEGER PRIMARY KEY, t INT REFERENCES t)
ours: CREATE TABLE x (a INT, b INT PRIMARY KEY); INSERT INTO x SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: INSERT INTO c VALUES (7, 1)
conflicts: schema,c,-,- / schema,t,-,-
do: UPDATE trail_conflicts SET take = '{theirs}' WHERE table_name = 't'
done:
want: SELECT b FROM c JOIN t ON c.t = a => 2

== a new child still finds the columns that its foreign key names
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2), (2, 1); CREATE TABLE c (id INTEGER PRIMARY KEY, t INT REFERENCES t (a))
ours: CREATE TABLE x (a INT UNIQUE, b INT PRIMARY KEY); INSERT INTO x SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: INSERT INTO c VALUES (7, 1)
conflicts:
want: SELECT b FROM c JOIN t ON c.t = a => 2

== a new key doesn't make open conflicts vanish
main: CREATE TABLE t (s TEXT, n INT); INSERT INTO t VALUES ('a', 0)
ours: UPDATE t SET n = 1
theirs: UPDATE t SET n = 2
conflicts: cell,t,*,n
refuse: ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (s)

== a table that comes back under its old key brings its deleted parent
main: CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE t (a INT REFERENCES p, b INT, PRIMARY KEY (a, b)); INSERT INTO p VALUES (1); INSERT INTO t VALUES (1, 1)
ours: ALTER TABLE t DROP PRIMARY KEY
theirs: DROP TABLE t; DELETE FROM p; CREATE TABLE t (id INTEGER PRIMARY KEY)
conflicts: schema,p,-,- / schema,t,-,-
do: UPDATE trail_conflicts SET take = 'base' WHERE table_name = 't'
done:
want: SELECT * FROM p, t => 1,1,1

== rows swap their places under the new key
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 1), (2, 2)
ours: CREATE TABLE x (a INT, b INT PRIMARY KEY); INSERT INTO x SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
ana: UPDATE t SET b = 3 - b
ben: INSERT INTO t VALUES (3, 3)
conflicts of ana ben:
want: SELECT * FROM t => 2,1 / 1,2 / 3,3

== a deletion is not lost when a new key is reverted
main: CREATE TABLE notes (tag TEXT, v TEXT); INSERT INTO notes VALUES ('a', 'x'), ('b', 'y')
main: ALTER TABLE notes ADD PRIMARY KEY (tag)
ours: DELETE FROM notes WHERE tag = 'a'
theirs reverts main:
conflicts: schema,notes,-,-

== a deletion is not lost when a key comes and goes
main: CREATE TABLE notes (tag TEXT, v TEXT); INSERT INTO notes VALUES ('a', 'x'), ('b', 'y')
ours: DELETE FROM notes WHERE tag = 'a'
theirs: ALTER TABLE notes ADD PRIMARY KEY (tag)
theirs: ALTER TABLE notes DROP PRIMARY KEY
conflicts:
want: SELECT tag FROM notes => b

== a key that a foreign key needs stays, and a new reference has no default
main: CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p)
ours: INSERT INTO p VALUES (1)
theirs: INSERT INTO p VALUES (2)
conflicts:
refuse: ALTER TABLE p DROP PRIMARY KEY
refuse: ALTER TABLE c ADD q INT DEFAULT 1 REFERENCES p
do: ALTER TABLE c ADD q INT DEFAULT NULL REFERENCES p

== a row is followed through a swap and a new type of key in one commit
main: CREATE TABLE s (id TEXT PRIMARY KEY, name TEXT, d REAL); INSERT INTO s VALUES ('1', 'weir', NULL), ('2', 'marsh', NULL)
ours: UPDATE s SET id = '9' WHERE id = '1'; UPDATE s SET id = '1' WHERE id = '2'; ALTER TABLE s ALTER COLUMN id TYPE INTEGER
theirs: UPDATE s SET d = 2 WHERE name = 'weir'
conflicts: tangle,s,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM s => 1,weir,2.0 / 2,marsh,-

== a table that is made again in a later commit has new rows
main: CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT, d REAL); INSERT INTO s VALUES (1, 'weir', NULL)
ours: DROP TABLE s
ours: CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT, d REAL); INSERT INTO s VALUES (1, 'ford', NULL)
theirs: UPDATE s SET d = 2
conflicts: tangle,s,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM s => 1,ford,-

== large values come through a tangle, and a move on both sides, whole
main: CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, photo BLOB); INSERT INTO t VALUES (1, 'a', zeroblob(5001)), (2, 'b', zeroblob(5002)), (3, 'c', zeroblob(5003))
ours: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id WHERE id < 13; UPDATE t SET photo = zeroblob(6003) WHERE id = 13
theirs: UPDATE t SET photo = zeroblob(6001) WHERE id = 1; UPDATE t SET id = 13, note = 'd' WHERE id = 3
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, note, length(photo) FROM t => 1,a,6001 / 2,b,5002 / 13,d,6003
