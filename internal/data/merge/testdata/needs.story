== a new view of a view that was dropped
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1); CREATE VIEW every AS SELECT id FROM t
ours: DROP VIEW every
theirs: CREATE VIEW low AS SELECT id FROM every WHERE id < 9
conflicts: schema,low,-,-
want: SELECT {ours}, {theirs} LIKE 'CREATE VIEW low%; CREATE VIEW every%', {their_author} FROM trail_conflicts => -,1,theirs
refuse: UPDATE trail_conflicts SET value = 1
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM low => 1

== a new view of a view that lost a column, mended by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 2); CREATE VIEW every AS SELECT id, a FROM t
ours: DROP VIEW every; CREATE VIEW every AS SELECT id FROM t
theirs: CREATE VIEW low AS SELECT a FROM every
conflicts: schema,low,-,-
do: DROP VIEW low; CREATE VIEW low AS SELECT a FROM t
done:
want: SELECT * FROM low => 2

== a new view of a view whose column was renamed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 2); CREATE VIEW every AS SELECT * FROM t
ours: ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD c INT DEFAULT 3
theirs: CREATE VIEW low AS SELECT a FROM every
conflicts: schema,low,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT low.a, c FROM low, t => 2,3

== a new view of a column that was dropped from under another view
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 2, 3); CREATE VIEW every AS SELECT * FROM t
ours: ALTER TABLE t DROP a
theirs: CREATE VIEW low AS SELECT a FROM every
conflicts: schema,low,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM low => 2

== a new view of a table that was dropped from under another view
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1); CREATE VIEW every AS SELECT * FROM t
ours: DROP TABLE t
theirs: CREATE VIEW low AS SELECT id FROM every
conflicts: schema,low,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM low => 1

== a new column makes a name in a new view ambiguous
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); CREATE TABLE u (k INTEGER PRIMARY KEY); INSERT INTO t VALUES (1, 2); INSERT INTO u VALUES (1)
ours: ALTER TABLE u ADD a INT; ALTER TABLE u ADD b INT DEFAULT 7
theirs: CREATE VIEW joined AS SELECT a FROM t JOIN u ON k = id
conflicts: schema,joined,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM joined, u => 2,1,7

== a view is not worth a column of values
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); CREATE TABLE u (k INTEGER PRIMARY KEY); INSERT INTO u VALUES (1)
ours: ALTER TABLE u ADD a INT; UPDATE u SET a = 5
ana: CREATE VIEW joined AS SELECT a FROM t JOIN u ON k = id
conflicts of ana: schema,joined,-,-
refuse: UPDATE trail_conflicts SET take = 'theirs'

== dropping a column that a new view reads asks about the view
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 2)
ours: ALTER TABLE t DROP a
theirs: CREATE VIEW low AS SELECT a FROM t
conflicts: schema,t,-,a
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT kind, table_name FROM trail_conflicts => schema,low
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT name FROM sqlite_schema => t

== a view that one side broke by itself is no conflict
main: CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE VIEW every AS SELECT id FROM t
ours: DROP TABLE t
theirs: CREATE TABLE u (id INTEGER PRIMARY KEY)
conflicts:

== an empty child of a table that was dropped
main: CREATE TABLE gear (id INTEGER PRIMARY KEY); INSERT INTO gear VALUES (1)
ours: DROP TABLE gear
theirs: CREATE TABLE hauls (id INTEGER PRIMARY KEY, gear INTEGER REFERENCES gear (id))
conflicts: schema,gear,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT {ours}, {theirs} FROM trail_conflicts => -,FOREIGN KEY (gear) REFERENCES gear (id); TABLE gear (id INTEGER, PRIMARY KEY (id))
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
do: INSERT INTO gear VALUES (1); INSERT INTO hauls VALUES (1, 1)
refuse: INSERT INTO hauls VALUES (2, 2)

== a new foreign key to a unique index that was dropped
main: CREATE TABLE gear (id INTEGER PRIMARY KEY, code TEXT); CREATE UNIQUE INDEX codes ON gear (code); CREATE TABLE hauls (id INTEGER PRIMARY KEY)
ours: DROP INDEX codes
theirs: ALTER TABLE hauls ADD gear TEXT REFERENCES gear (code)
conflicts: schema,hauls,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
do: INSERT INTO hauls VALUES (1, 'net')

== a foreign key without its target outlasts its orphans
main: CREATE TABLE gear (id INTEGER PRIMARY KEY); INSERT INTO gear VALUES (1)
ours: DROP TABLE gear
theirs: CREATE TABLE hauls (id INTEGER PRIMARY KEY, gear INTEGER REFERENCES gear (id)); INSERT INTO hauls VALUES (1, 1)
conflicts: schema,gear,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT kind, table_name FROM trail_conflicts => foreign_key,hauls
do: DELETE FROM hauls
want: SELECT kind, table_name FROM trail_conflicts => schema,hauls
do: UPDATE trail_conflicts SET take = '{ours}'
done:
do: INSERT INTO hauls VALUES (1, 1)

== a new key that would be too long in a new row
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'a')
ours: ALTER TABLE p DROP PRIMARY KEY; ALTER TABLE p ADD PRIMARY KEY (name)
theirs: INSERT INTO p VALUES (2, printf('%.*c', 17000, 'z'))
conflicts: schema,p,-,-

== an index over two long values that were written apart
main: CREATE TABLE p (id INTEGER PRIMARY KEY, a TEXT, b TEXT, UNIQUE (a, b)); INSERT INTO p VALUES (1, 'a', 'b')
ours: UPDATE p SET a = printf('%.*c', 9000, 'y')
theirs: UPDATE p SET b = printf('%.*c', 9000, 'z')
conflicts:
want: SELECT id FROM p WHERE a = printf('%.*c', 9000, 'y') AND b = printf('%.*c', 9000, 'z') => 1

== a new column keeps its made-up values when the other side retypes the key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20)
ours: ALTER TABLE t ALTER COLUMN id TYPE TEXT
theirs: ALTER TABLE t ADD u TEXT DEFAULT (uuid()); DELETE FROM t WHERE id = 2; CREATE TABLE copy AS SELECT u || '' AS was FROM t
conflicts:
want: SELECT id FROM t JOIN copy ON u = was => 1
