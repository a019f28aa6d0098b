== an answer leaves an edit of another cell alone
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 1)
ours: UPDATE t SET a = 2
theirs: UPDATE t SET a = 3
conflicts: cell,t,[1],a
do: UPDATE t SET b = 7; UPDATE t SET id = 4
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 4,3,7

== a row that was edited by hand is neither deleted nor replaced
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 1)
ours: UPDATE t SET a = 2
theirs: UPDATE t SET id = 3
conflicts: delete,t,[1],-
do: UPDATE t SET b = 7
refuse: UPDATE trail_conflicts SET take = 'theirs'
refuse: UPDATE trail_conflicts SET value = NULL
do: UPDATE t SET b = 1
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 3,1,1

== ours leaves a row that was put back by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: DELETE FROM t
ana: UPDATE t SET a = 3
conflicts of ana: delete,t,[1],-
do: INSERT INTO t VALUES (1, 9)
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,9

== a column that was written by hand is not dropped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, note TEXT); INSERT INTO t VALUES (1, 1, NULL), (2, 1, NULL)
ours: UPDATE t SET note = 'ours' WHERE id = 1
ana: ALTER TABLE t DROP COLUMN note
conflicts of ana: schema,t,-,note
do: UPDATE t SET a = 2; UPDATE t SET note = 'by hand' WHERE id = 2
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE t SET note = NULL
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,2 / 2,2

== a table that was written by hand is not replaced
main: CREATE TABLE t (id INTEGER, a INT, PRIMARY KEY (id)); INSERT INTO t VALUES (1, 1)
ours: UPDATE t SET a = 2
ana: ALTER TABLE t DROP PRIMARY KEY
conflicts of ana: schema,t,-,-
do: INSERT INTO t VALUES (2, 5)
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,2 / 2,5

== a column keeps the name that it was given by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: ALTER TABLE t RENAME a TO b
ana: ALTER TABLE t RENAME a TO c
conflicts of ana: schema,t,-,b
do: ALTER TABLE t RENAME b TO d
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT d FROM t => 1

== a child that was edited by hand doesn't go with its parent unasked
main: CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p, note TEXT); INSERT INTO p VALUES (1)
ours: INSERT INTO c VALUES (1, 1, NULL)
ana: DELETE FROM p
conflicts of ana: foreign_key,c,[1],p
do: UPDATE c SET note = 'by hand'
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM c => 1,1,by hand

== a value for which the chosen type has no room gets a conflict row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, depth DECIMAL(4,2)); INSERT INTO t VALUES (1, 1), (2, 2)
ours: ALTER TABLE t ALTER COLUMN depth TYPE INTEGER; UPDATE t SET depth = 1200 WHERE id = 2
theirs: UPDATE t SET depth = 1.25 WHERE id = 1
conflicts: schema,t,[1],depth
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT row_key, {ours} FROM trail_conflicts => [2],1200
do: UPDATE trail_conflicts SET value = 12
done:
want: SELECT CAST(depth * 100 AS INT) FROM t => 125 / 1200

== a side's constraint comes back in place of the one that replaced it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); CREATE UNIQUE INDEX pair ON t (a, b); INSERT INTO t VALUES (1, 1, 1)
ours: DROP INDEX pair; CREATE UNIQUE INDEX single ON t (a)
theirs: INSERT INTO t VALUES (2, 1, 2)
conflicts: unique,t,[1],a / unique,t,[2],a
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
refuse: INSERT INTO t VALUES (3, 1, 2)
want: SELECT * FROM t => 1,1,1 / 2,1,2

== a new constraint stays if it holds once the row is as the conflict row shows
main: CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A17')
ours: CREATE UNIQUE INDEX rings ON birds (ring)
theirs: INSERT INTO birds VALUES (2, 'A17')
conflicts: unique,birds,[1],ring / unique,birds,[2],ring
do: UPDATE trail_conflicts SET take = 'base' WHERE row_key = '[2]'
done:
refuse: INSERT INTO birds VALUES (3, 'A17')
want: SELECT * FROM birds => 1,A17

== a side's default doesn't replace what the other typed in its own new row
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)
ours: ALTER TABLE t ADD depth INT DEFAULT 0; INSERT INTO t VALUES (2, 0)
theirs: ALTER TABLE t ADD depth INT DEFAULT 5; INSERT INTO t VALUES (3, 5)
conflicts: schema,t,-,depth
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,5 / 2,0 / 3,5

== a view and an index that were made again by hand stay
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 2, 3)
ours: CREATE VIEW v AS SELECT a FROM t; CREATE INDEX i ON t (a)
ana: CREATE VIEW v AS SELECT b FROM t; CREATE INDEX i ON t (b)
conflicts of ana: schema,t,-,- / schema,v,-,-
do: DROP VIEW v; CREATE VIEW v AS SELECT a, b FROM t; DROP INDEX i; CREATE UNIQUE INDEX i ON t (a, b)
refuse: UPDATE trail_conflicts SET take = 'theirs' WHERE table_name = 'v'
refuse: UPDATE trail_conflicts SET take = 'theirs' WHERE table_name = 't'
do: UPDATE trail_conflicts SET take = 'ours'
done:
refuse: INSERT INTO t VALUES (2, 2, 3)
want: SELECT * FROM v => 2,3

== their new name doesn't drop the column or the table of ours that has it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'a'); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t ADD b TEXT; UPDATE t SET b = 'ours'; CREATE TABLE v (code TEXT PRIMARY KEY); INSERT INTO v VALUES ('ours')
ana: ALTER TABLE t RENAME a TO b; ALTER TABLE u RENAME TO v
conflicts of ana: schema,t,-,b_theirs / schema,v_theirs,-,-
refuse: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name IS NULL
refuse: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name IS NOT NULL
do: ALTER TABLE t RENAME b TO c; ALTER TABLE v RENAME TO w
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT b, c, code, (SELECT count(*) FROM v) FROM t, w => a,ours,ours,0

== their view doesn't drop a table of ours that has its name, and rows
main: CREATE TABLE t (id INTEGER PRIMARY KEY)
ours: CREATE TABLE x (a TEXT); INSERT INTO x VALUES ('table')
ana: CREATE VIEW x AS SELECT 'view'
conflicts of ana: schema,x,-,-
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: ALTER TABLE x RENAME TO y
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM x, y => view,table

== our view turns down their table that has its name
main: CREATE TABLE t (id INTEGER PRIMARY KEY)
ours: CREATE VIEW x AS SELECT 'view'
ana: CREATE TABLE x (a TEXT); INSERT INTO x VALUES ('table')
conflicts of ana: schema,x,-,-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM x => view

== ours drops a column that it lacks, though it was written by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, g INT); INSERT INTO t VALUES (1, 1, 1), (2, 1, 2)
ours: ALTER TABLE t DROP g; UPDATE t SET a = 2 WHERE id = 2
ana: UPDATE t SET g = 5 WHERE id = 1
ben: UPDATE t SET a = 3 WHERE id = 2
conflicts of ana ben: schema,t,-,g / cell,t,[2],a
do: UPDATE t SET g = 6 WHERE id = 2; UPDATE t SET a = 7 WHERE id = 1
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,7 / 2,2

== a misfit in a row that was added by hand comes back with ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)
ours: ALTER TABLE t ADD depth TEXT
ana: ALTER TABLE t ADD depth INTEGER
conflicts of ana: schema,t,-,depth
do: INSERT INTO t VALUES (2, 'shallow')
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT row_key, ours FROM trail_conflicts => [2],shallow
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT depth FROM t WHERE id = 2 => shallow

== an edit is still known after its table and column are renamed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: UPDATE t SET a = 2
ana: UPDATE t SET a = 3
conflicts of ana: cell,t,[1],a
do: UPDATE t SET a = 9
do: ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME TO u; UPDATE u SET id = 4
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM u => 4,9

== their new name doesn't drop a column of ours that holds only its default
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: ALTER TABLE t ADD b TEXT DEFAULT 'new'
ana: ALTER TABLE t RENAME a TO b
conflicts of ana: schema,t,-,b_theirs
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT a, b FROM t => 1,new

== their new column takes its name, and brings its default
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: ALTER TABLE t RENAME a TO b
ana: ALTER TABLE t ADD b TEXT DEFAULT 'new'
conflicts of ana: schema,t,-,b_theirs
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT a, b FROM t => 1,new
