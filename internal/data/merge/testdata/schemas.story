== renames reach the other side's new indexes, checks, foreign keys and views
main: CREATE TABLE p (code TEXT PRIMARY KEY, n INT); INSERT INTO p VALUES ('a', 1); CREATE VIEW old AS SELECT n FROM p
ours: ALTER TABLE p RENAME TO q; ALTER TABLE q RENAME COLUMN code TO id; ALTER TABLE q RENAME COLUMN n TO m
theirs: CREATE UNIQUE INDEX ns ON p (n); ALTER TABLE p ADD CONSTRAINT small CHECK (n < 9);
  CREATE TABLE c (n INTEGER PRIMARY KEY, code TEXT REFERENCES p (code)); INSERT INTO c VALUES (7, 'a');
  CREATE VIEW v AS SELECT x.n AS a, c.n AS b, c.code FROM c, p x WHERE x.code = c.code
conflicts:
want: SELECT * FROM v, old => 1,7,a,1
refuse: INSERT INTO q VALUES ('b', 1)
refuse: INSERT INTO q VALUES ('b', 9)
refuse: DELETE FROM q

== edits follow columns and tables that swapped names
main: CREATE TABLE t (id INTEGER PRIMARY KEY, lat REAL, lon REAL); INSERT INTO t VALUES (1, 1, 2); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t RENAME lat TO x; ALTER TABLE t RENAME lon TO lat; ALTER TABLE t RENAME x TO lon;
  ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u
theirs: UPDATE t SET lat = 5; INSERT INTO u VALUES (9)
conflicts:
want: SELECT lon, lat, t.id FROM u, t => 5.0,2.0,9

== edits follow a renamed column, not the new one that took its name
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)
ours: ALTER TABLE t RENAME a TO old_a; ALTER TABLE t ADD a INT
theirs: UPDATE t SET a = 5
conflicts:
want: SELECT old_a, a FROM t => 5,-

== a dropped column that nobody wrote in goes quietly
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT DEFAULT 3, b INT); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)
ours: ALTER TABLE t DROP a
theirs: UPDATE t SET b = 9, a = NULL WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t (id, b) VALUES (4, 4); CREATE INDEX i ON t (a)
conflicts:
want: SELECT * FROM t => 1,9 / 3,3 / 4,4

== a dropped column comes back whole, in its place
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a COUNTER, b INT); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)
ours: ALTER TABLE t DROP a; UPDATE t SET b = 20 WHERE id = 2; INSERT INTO t VALUES (4, 4); DELETE FROM t WHERE id = 3
theirs: UPDATE t SET a = a + 1 WHERE id = 1; INSERT INTO t VALUES (5, 5, 5)
conflicts: schema,t,-,a
want: SELECT {ours}, {theirs}, {our_author}, {their_author} FROM trail_conflicts
  => -,a COUNTER -- with its new values (2): [{"key":[1],"was":1,"now":2},{"key":[5],"was":null,"now":5}],ours,theirs
do: SAVEPOINT a; UPDATE trail_conflicts SET take = 'base'
want: SELECT a FROM t => 2 / 2 / - / 5
do: ROLLBACK TO a; UPDATE trail_conflicts SET take = '{theirs}'; RELEASE a
done:
want: SELECT * FROM t => 1,2,1 / 2,2,20 / 4,-,4 / 5,5,5

== a dropped table that only lost rows goes quietly
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: DROP TABLE t; DROP TABLE u
theirs: DELETE FROM t WHERE id = 1; DROP TABLE u
conflicts:
refuse: SELECT * FROM t

== a new column against a dropped table
main: CREATE TABLE t (id INTEGER PRIMARY KEY)
ours: DROP TABLE t
theirs: ALTER TABLE t ADD a INT
conflicts: schema,t,-,-

== both sides add a column of UUIDs
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)
ours: ALTER TABLE t ADD u UUID DEFAULT (uuid()); UPDATE t SET u = NULL
theirs: ALTER TABLE t ADD u UUID DEFAULT (uuid())
conflicts: cell,t,[1],u

== a rename against a drop
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: DROP TABLE u; ALTER TABLE t DROP a
theirs: ALTER TABLE u RENAME TO v; ALTER TABLE t RENAME a TO b
conflicts: schema,t,-,b / schema,v,-,-
do: UPDATE trail_conflicts SET take = 'base'
done:
want: SELECT a FROM t LEFT JOIN u USING (id) => 1

== two names for one thing
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT CHECK (a > 0)); INSERT INTO t VALUES (1, 1), (2, 2); CREATE VIEW w AS SELECT sum(a) FROM t
ours: ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME TO u; UPDATE u SET b = 10 WHERE id = 1
theirs: ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME TO v; UPDATE v SET c = 20 WHERE id = 2
conflicts: schema,{u|v},-,- / schema,{u|v},-,{b|c}
do: UPDATE trail_conflicts SET take = iif(column_name IS NULL, '{ours}', '{theirs}')
done:
want: SELECT c, w.* FROM u, w => 10,30 / 20,30

== one name for two things
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t RENAME a TO b; ALTER TABLE u RENAME TO v
theirs: ALTER TABLE t ADD b TEXT; CREATE TABLE v (code TEXT PRIMARY KEY)
conflicts: schema,t,-,b_theirs / schema,v_theirs,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT a, b, code FROM t LEFT JOIN u USING (id) LEFT JOIN v => 1,-,-

== both sides add the same column, table, index and view
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)
ours: ALTER TABLE t ADD a INT DEFAULT 0; UPDATE t SET a = 1 WHERE id < 3; CREATE INDEX i ON t (a); CREATE VIEW v AS SELECT a FROM t;
  CREATE TABLE u (code TEXT PRIMARY KEY, n INT); INSERT INTO u VALUES ('x', 1), ('y', 1)
theirs: ALTER TABLE t ADD a INTEGER DEFAULT 0; UPDATE t SET a = 2 WHERE id > 1; create index i on t(a); CREATE VIEW v AS select a from t;
  CREATE TABLE u (code TEXT PRIMARY KEY, n INT); INSERT INTO u VALUES ('y', 2), ('z', 2)
conflicts: cell,t,[2],a / cell,u,["y"],n
do: UPDATE trail_conflicts SET value = 3
done:
want: SELECT * FROM v UNION ALL SELECT n FROM u => 1 / 3 / 2 / 1 / 3 / 2

== both sides insert one key, and one has a column more
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT)
ours: ALTER TABLE t ADD gear TEXT DEFAULT 'net'; INSERT INTO t VALUES (1, 1, 'rod')
theirs: INSERT INTO t VALUES (1, 1)
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,1,rod

== one new column with two types
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)
ours: ALTER TABLE t ADD a INT; UPDATE t SET a = 5 WHERE id = 1
theirs: ALTER TABLE t ADD a TEXT; UPDATE t SET a = 'some' WHERE id = 2
conflicts: schema,t,-,a{ / schema,t,[2],a|}
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT quote(a) FROM t => '5' / 'some' / NULL

== one new column with two defaults
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)
ours: ALTER TABLE t ADD a TEXT DEFAULT 'x'
theirs: ALTER TABLE t ADD a TEXT DEFAULT 'y'
conflicts: schema,t,-,a
do: UPDATE trail_conflicts SET take = '{theirs}'; INSERT INTO t (id) VALUES (3)
done:
want: SELECT a FROM t => y / y / y

== one new table with two keys
main: CREATE TABLE other (id INTEGER PRIMARY KEY)
ours: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2)
theirs: CREATE TABLE t (a INT, b INT PRIMARY KEY); INSERT INTO t VALUES (3, 4)
conflicts: schema,t,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 3,4

== two indexes, checks or views under one name
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 1); CREATE VIEW gone AS SELECT 1
ours: CREATE INDEX i ON t (a); ALTER TABLE t ADD CONSTRAINT c CHECK (a < 5); CREATE VIEW v AS SELECT 'ours'; DROP VIEW gone
theirs: CREATE UNIQUE INDEX i ON t (b); ALTER TABLE t ADD CONSTRAINT c CHECK (a < 9); CREATE VIEW v AS SELECT 'theirs'
conflicts: schema,t,-,- / schema,t,-,- / schema,v,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM v => theirs
do: INSERT INTO t VALUES (2, 7, 2)
refuse: INSERT INTO t VALUES (3, 1, 2)
refuse: SELECT * FROM gone

== a view and a table under one name
main: CREATE TABLE t (id INTEGER PRIMARY KEY)
ours: CREATE VIEW x AS SELECT 'view'
theirs: CREATE TABLE x (a TEXT)
conflicts: schema,x,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM x => view

== values that don't fit a new type, or that it would misread
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b INT); INSERT INTO t VALUES (1, '1', 0), (2, '2', 0), (3, 'few', 0), (4, '4', 0)
ours: UPDATE t SET a = '3' WHERE id = 3; ALTER TABLE t ALTER COLUMN a TYPE INTEGER; UPDATE t SET a = 40 WHERE id = 4
theirs: UPDATE t SET a = '11' WHERE id = 1; UPDATE t SET a = '007' WHERE id = 2; UPDATE t SET b = 1 WHERE id = 3;
  UPDATE t SET a = 'lots' WHERE id = 4; INSERT INTO t VALUES (5, 'about 9', 0)
conflicts: schema,t,[2],a / schema,t,[4],a / schema,t,[5],a
want: SELECT base, {ours}, {theirs} FROM trail_conflicts => 2,2,007 / 4,40,lots / -,-,about 9
do: SAVEPOINT a; UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT quote(a) FROM t => '11' / '007' / '3' / 'lots' / 'about 9'
do: ROLLBACK TO a; UPDATE trail_conflicts SET value = 9; RELEASE a
done:
want: SELECT a, b FROM t => 11,0 / 9,0 / 3,1 / 9,0 / 9,0

== a narrower number and a shorter text
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a REAL, b TEXT); INSERT INTO t VALUES (1, 1, 'x'), (2, 2, 'y')
ours: ALTER TABLE t ALTER COLUMN a TYPE INTEGER; ALTER TABLE t ALTER COLUMN b TYPE VARCHAR(2)
theirs: UPDATE t SET a = 1.5, b = 'ok' WHERE id = 1; UPDATE t SET a = 3, b = 'long' WHERE id = 2
conflicts: schema,t,[1],a / schema,t,[2],b

== a value that the other side deleted in order to change the type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b INT); INSERT INTO t VALUES (1, 'few', 0)
ours: DELETE FROM t; ALTER TABLE t ALTER COLUMN a TYPE INTEGER
theirs: UPDATE t SET b = 1
conflicts: delete,t,[1],-{| / schema,t,[1],a}
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,few,1

== an integer that became a counter on one side only is not added up
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 5), (2, 5)
ours: ALTER TABLE t ALTER COLUMN n TYPE COUNTER; UPDATE t SET n = n + 1 WHERE id = 1
theirs: UPDATE t SET n = n + 1
conflicts: cell,t,[1],n

== a key of another type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (2, 0), (10, 0), (11, 0)
ours: ALTER TABLE t ALTER COLUMN id TYPE TEXT; INSERT INTO t VALUES ('A1', 0)
theirs: UPDATE t SET n = 1 WHERE id = 2; DELETE FROM t WHERE id = 10; INSERT INTO t VALUES (3, 3)
conflicts:
want: SELECT * FROM t => 11,0 / 2,1 / 3,3 / A1,0

== a new key that doesn't fit the key's new type
main: CREATE TABLE t (id TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('2', 0)
ours: ALTER TABLE t ALTER COLUMN id TYPE INTEGER
theirs: INSERT INTO t VALUES ('A1', 3)
conflicts: schema,t,-,-

== a rebuild in another order of columns
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 2)
ours: CREATE TABLE x (b INT, a INT, id INTEGER PRIMARY KEY); INSERT INTO x SELECT b, a, id FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: UPDATE t SET a = 7; ALTER TABLE t ADD c INT DEFAULT 3; ALTER TABLE t RENAME b TO d
conflicts:
want: SELECT * FROM t => 2,7,1,3
want: SELECT d FROM t => 2

== edits follow the rows of a rebuilt table without a key
main: CREATE TABLE t (a TEXT, g INT); INSERT INTO t VALUES ('x', 1), ('x', 1), ('y', 2), ('z', 3)
ours: CREATE TABLE u (a TEXT, g REAL); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t; INSERT INTO t VALUES ('new', 0.5)
theirs: UPDATE t SET g = 5 WHERE a = 'y'; DELETE FROM t WHERE a = 'z'
conflicts:
want: SELECT * FROM t ORDER BY a => new,0.5 / x,1.0 / x,1.0 / y,5.0

== both sides rebuild a table without a key
main: CREATE TABLE t (a TEXT); INSERT INTO t VALUES ('x'), ('x')
ours: CREATE TABLE u (a TEXT NOT NULL); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: CREATE TABLE u (a TEXT NOT NULL); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
conflicts:
want: SELECT count(*) FROM t => 2

== a value in a new column against a delete
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)
ours: ALTER TABLE t ADD a INT DEFAULT 0; UPDATE t SET a = 1 WHERE id = 1
theirs: DELETE FROM t
conflicts: delete,t,[1],-

== both sides give a table the same new key
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2), (3, 4)
ours: CREATE TABLE x (id TEXT PRIMARY KEY, b INT); INSERT INTO x SELECT 'n' || a, b FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: CREATE TABLE x (id TEXT PRIMARY KEY, b INT); INSERT INTO x SELECT 'n' || a, b FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
conflicts:
want: SELECT * FROM t => n1,2 / n3,4

== a new key, while the other side changed only another table's definition
main: CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 2); CREATE TABLE u (a INT)
ours: CREATE TABLE x (a INT, b INT PRIMARY KEY); INSERT INTO x SELECT * FROM t; DROP TABLE t; ALTER TABLE x RENAME TO t
theirs: ALTER TABLE u ADD b INT
conflicts:
refuse: INSERT INTO t VALUES (5, 2)

== a new view of a dropped column or table
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 2, 3); CREATE TABLE u (n INT); INSERT INTO u VALUES (4)
ours: ALTER TABLE t DROP a; ALTER TABLE t DROP b; DROP TABLE u
theirs: CREATE VIEW v AS SELECT a, n FROM t, u
conflicts: schema,t,-,a / schema,u,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM v => 2,4

== a default that doesn't fit the new type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, g TEXT); INSERT INTO t VALUES (1, '1')
ours: ALTER TABLE t ALTER COLUMN g SET DEFAULT 'none'
theirs: ALTER TABLE t ALTER COLUMN g TYPE INTEGER
conflicts: schema,t,-,g
do: UPDATE trail_conflicts SET take = '{ours}'; INSERT INTO t (id) VALUES (2)
done:
want: SELECT * FROM t => 1,1 / 2,none

== one new name in two letter cases
main: CREATE TABLE t (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t ADD depth INT; CREATE TABLE u (id INTEGER PRIMARY KEY)
theirs: ALTER TABLE t ADD Depth INT; CREATE TABLE U (id INTEGER PRIMARY KEY)
conflicts:
want: SELECT name FROM pragma_table_info('t') => id / depth

== a misread value in a row that the other side deleted
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, '7'), (2, '2')
ours: ALTER TABLE t ALTER COLUMN a TYPE INTEGER; DELETE FROM t
theirs: UPDATE t SET a = '007'
conflicts: delete,t,[1],- / delete,t,[2],-{| / schema,t,[2],a}
want: SELECT {theirs} ->> 'a' FROM trail_conflicts WHERE kind = 'delete' => 007 / 007
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,007 / 2,007

== a real that a decimal would round
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a REAL)
ours: ALTER TABLE t ALTER COLUMN a TYPE DECIMAL(5,2)
theirs: INSERT INTO t VALUES (1, 0.1000000001), (2, 0.1 + 0.2), (3, 0), (4, 123.45)
conflicts: schema,t,[1],a

== going back to text brings back each code as it was spelled
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, '007'), (2, '1.50'), (3, '3'), (4, '04')
ours: ALTER TABLE t ALTER COLUMN a TYPE REAL; UPDATE t SET a = 4.5 WHERE id = 4
theirs: INSERT INTO t VALUES (5, 'lost'), (6, '06')
conflicts: schema,t,[5],a / schema,t,[6],a
do: UPDATE trail_conflicts_t SET value = 6 WHERE id = 6; UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT a FROM t => 007 / 1.50 / 3 / 4.5 / lost / 6.0

== dropping a column that the other side retyped is no edit of the rows that that side deleted
main: CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, n INT); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2)
ours: DELETE FROM t WHERE id = 1; UPDATE t SET note = 5; ALTER TABLE t ALTER COLUMN note TYPE INT
theirs: ALTER TABLE t DROP note
conflicts: schema,t,-,note
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 2,2

== a default is that of the side which changed its column's type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, d REAL DEFAULT 3)
ours: ALTER TABLE t ALTER COLUMN d TYPE TEXT
theirs: INSERT INTO t VALUES (1, NULL)
conflicts:
do: INSERT INTO t (id) VALUES (2)
want: SELECT * FROM t => 1,- / 2,3

== a rebuild through a staging table that changes no row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE keep AS SELECT id AS id, name, note FROM t; DROP TABLE t;
  CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO t SELECT * FROM keep; DROP TABLE keep
conflicts:
want: SELECT lower(name) FROM t WHERE note = 'dry' => marsh

== a rebuild through a staging table that renumbers the rows
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE keep AS SELECT id + 1 AS id, name, note FROM t; DROP TABLE t;
  CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO t SELECT * FROM keep; DROP TABLE keep
conflicts: tangle,t,[2],-

== a rebuild from a join with itself
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT b.id, a.name, a.note FROM t a JOIN t b ON b.id = 3 - a.id; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a rebuild from UNION ALL
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT * FROM t WHERE 0 UNION ALL SELECT id + 1, name, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a rebuild from a view
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE VIEW v AS SELECT id + 1, name, note FROM t; INSERT INTO new SELECT * FROM v; DROP VIEW v; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a rebuild that renumbers the rows, and makes the key text
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id TEXT PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT id + 1, name, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,["2"],-

== a rebuild that renumbers the rows, and widens the key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER, k TEXT DEFAULT 'a', name TEXT, note TEXT, PRIMARY KEY (id, k));
  INSERT INTO new (id, name, note) SELECT id + 1, name, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2,"a"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, name, note FROM t => 1,weir,- / 2,marsh,dry

== a rebuild from a join that keeps the keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT t.id, upper(name), note FROM (SELECT 1) JOIN t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,- / 2,marsh,dry

== a rebuild in batches that keeps the keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT id, upper(name), note FROM t WHERE id = 1; INSERT INTO new SELECT id, upper(name), note FROM t WHERE id = 2;
  DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,WEIR,- / 2,MARSH,-

== a rebuild in two commits that changes no row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM t
ours: DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts:
want: SELECT lower(name) FROM t WHERE note = 'dry' => marsh

== a rebuild in two commits that renumbers the rows
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT id + 1, name, note FROM t
ours: DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,- / 2,marsh,dry

== a rebuild without a key whose new values are other rows' old ones
main: CREATE TABLE t (n INTEGER, note TEXT); INSERT INTO t VALUES (10, NULL), (20, NULL)
theirs: UPDATE t SET note = 'dry' WHERE n = 20
ours: CREATE TABLE new (n INTEGER, note TEXT); INSERT INTO new SELECT DISTINCT n * 2, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t ORDER BY n => 10,- / 20,dry

== a rebuild through a staging table, after an edit in the same commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: UPDATE t SET name = 'dam' WHERE id = 1; INSERT INTO t VALUES (3, 'bay', NULL); CREATE TABLE staging AS SELECT * FROM t; DROP TABLE t;
  CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT); INSERT INTO t SELECT * FROM staging; DROP TABLE staging
conflicts:
want: SELECT name FROM t WHERE note = 'dry' => marsh

== a renumbered copy of a committed staging table takes the table's name
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE staging (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
ours: INSERT INTO staging SELECT id + 1, name, note FROM t; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO new SELECT * FROM staging; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a copy of a committed and renumbered backup takes the table's name
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE backup (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO backup SELECT id + 1, name, note FROM t
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM backup; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a rebuild without a key in batches
main: CREATE TABLE t (n INTEGER, note TEXT); INSERT INTO t VALUES (10, NULL), (20, NULL)
theirs: UPDATE t SET note = 'dry' WHERE n = 20
ours: CREATE TABLE new (n INTEGER, note TEXT); INSERT INTO new SELECT n * 2, note FROM t WHERE n = 10;
  INSERT INTO new SELECT n * 2, note FROM t WHERE n = 20; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t ORDER BY n => 10,- / 20,dry

== a new view that can't follow a renamed column, whose name another has taken
main: CREATE TABLE a (id INTEGER PRIMARY KEY, mass INTEGER); CREATE TABLE b (id INTEGER PRIMARY KEY, mass INTEGER)
ours: ALTER TABLE a RENAME mass TO mass_oz; ALTER TABLE a ADD mass INTEGER
theirs: CREATE VIEW v AS SELECT x.mass + b.mass AS total FROM (SELECT * FROM a) AS x JOIN b USING (id)
conflicts: schema,v,-,-

== one foreign key that names its parent's key, and one that leaves it out
main: CREATE TABLE s (id INTEGER PRIMARY KEY); CREATE TABLE t (id INTEGER PRIMARY KEY, site INTEGER)
ours: ALTER TABLE t ADD FOREIGN KEY (site) REFERENCES s
theirs: ALTER TABLE t ADD FOREIGN KEY (site) REFERENCES s (id)
conflicts:

== a table is emptied in one commit, and refilled with other keys in the next
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE backup AS SELECT * FROM t; DELETE FROM t
ours: INSERT INTO t SELECT 3 - id, name, note FROM backup
conflicts: tangle,t,[2],-
want: SELECT count(*) FROM t WHERE name = 'weir' AND note = 'dry' => 0
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,- / 2,marsh,dry

== a copy is refilled from its original with other keys
main: CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT 3 - id, name FROM s
conflicts: tangle,t,[2],-

== a dropped table that is kept keeps the children that went with its rows
main: CREATE TABLE p (id INTEGER PRIMARY KEY, n INT); INSERT INTO p VALUES (1, 0), (2, 0);
  CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p ON DELETE CASCADE); INSERT INTO c VALUES (1, 1)
ours: UPDATE p SET n = 1 WHERE id = 2
theirs: DELETE FROM p; DROP TABLE p
conflicts: schema,c,-,- / schema,p,-,-
do: UPDATE trail_conflicts SET take = '{ours}' WHERE table_name = 'p'
done:
want: SELECT * FROM c, p WHERE c.p = p.id => 1,1,1,0
