== a swap beside a new column of UUIDs
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet')
ours: ALTER TABLE p ADD COLUMN guid UUID DEFAULT (uuid()); CREATE TABLE published AS SELECT name, guid FROM p
theirs: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id
conflicts:
want: SELECT id, name FROM p JOIN published USING (name, guid) ORDER BY id => 1,marsh / 2,weir

== a swap and a write in the column that the other side dropped
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet')
ours: ALTER TABLE p DROP COLUMN note
theirs: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id; UPDATE p SET note = 'dry' WHERE id = 1
conflicts: schema,p,-,note

== a swap beside a column that is dropped, and another that is added
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet')
ours: ALTER TABLE p DROP COLUMN note; ALTER TABLE p ADD COLUMN depth REAL
theirs: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id
conflicts:
want: SELECT id, name FROM p => 1,marsh / 2,weir

== a new child of a parent that is respelled, without a cascade
main: CREATE TABLE p (id INTEGER PRIMARY KEY, code TEXT COLLATE NOCASE UNIQUE); INSERT INTO p VALUES (1, 'weir');
  CREATE TABLE c (id INTEGER PRIMARY KEY, code TEXT REFERENCES p (code))
ours: UPDATE p SET code = 'Weir'
theirs: INSERT INTO c VALUES (1, 'weir')
conflicts:
want: SELECT p.code, c.code FROM p, c => Weir,weir

== a row that is typed in again, and then edited and moved
main: CREATE TABLE t (s TEXT, sp TEXT, n INTEGER, note TEXT, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S1', 'midge', 30, NULL)
ours: DELETE FROM t; INSERT INTO t VALUES ('S1', 'fly', 30, NULL)
ours: UPDATE t SET note = 'checked', sp = 'blackfly'
theirs: UPDATE t SET n = 31
conflicts: delete,t,["S1","midge"],-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT sp FROM t => {midge|blackfly}

== a row that is edited, and then typed in again
main: CREATE TABLE t (code TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t VALUES ('midge', 30, NULL)
ours: UPDATE t SET note = 'checked'
ours: DELETE FROM t; INSERT INTO t VALUES ('blackfly', 30, 'checked')
theirs: UPDATE t SET n = 31
conflicts: delete,t,["midge"],-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT code FROM t => {midge|blackfly}

== each deletes one of two equal lines, and another visit has such a line too
main: CREATE TABLE t (v TEXT, line INTEGER, sp TEXT, n INTEGER, PRIMARY KEY (v, line));
  INSERT INTO t VALUES ('V1', 7, 'heron', 2), ('V1', 8, 'heron', 2), ('V2', 7, 'heron', 2)
ours: DELETE FROM t WHERE v = 'V1' AND line = 7
theirs: DELETE FROM t WHERE line = 8
conflicts: delete,t,["V1",7],-

== each deletes a line of another visit
main: CREATE TABLE t (v TEXT, line INTEGER, sp TEXT, n INTEGER, PRIMARY KEY (v, line)); INSERT INTO t VALUES ('V1', 7, 'heron', 2), ('V2', 8, 'heron', 2)
ours: DELETE FROM t WHERE line = 7
theirs: DELETE FROM t WHERE line = 8
conflicts:

== a new key that is an old one under the new type
main: CREATE TABLE t (code TEXT PRIMARY KEY, tree TEXT); INSERT INTO t VALUES ('1.1', 'oak')
ours: ALTER TABLE t ALTER COLUMN code TYPE REAL
theirs: INSERT INTO t VALUES ('1.10', 'oak')
conflicts: schema,t,-,-

== a foreign key is dropped, and no parent has moved
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet');
  CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER, CONSTRAINT k FOREIGN KEY (p) REFERENCES p)
ours: ALTER TABLE c DROP CONSTRAINT k; UPDATE p SET note = NULL
theirs: INSERT INTO c VALUES (1, 1)
conflicts:

== a foreign key is pointed at another column of its parent
main: CREATE TABLE p (id INTEGER PRIMARY KEY, code INTEGER UNIQUE); INSERT INTO p VALUES (1, 2), (2, 1);
  CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER, CONSTRAINT k FOREIGN KEY (p) REFERENCES p)
ours: ALTER TABLE c DROP CONSTRAINT k; ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p (code)
theirs: INSERT INTO c VALUES (1, 1)
conflicts: schema,c,-,-

== both give a column a foreign key, with different actions
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet'); CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER)
ours: ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES p ON DELETE CASCADE
theirs: ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (p) REFERENCES p ON DELETE SET NULL
conflicts: schema,c,-,-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT on_delete FROM pragma_foreign_key_list('c') => {SET NULL|CASCADE}
done

== a new view follows two columns that swap names, and a renamed table
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO p VALUES (1, 'weir', 'dry'), (2, 'marsh', 'wet')
ours: ALTER TABLE p RENAME name TO x; ALTER TABLE p RENAME note TO name; ALTER TABLE p RENAME x TO note; ALTER TABLE p RENAME TO q
theirs: CREATE VIEW v AS WITH w (name) AS (SELECT note FROM p WHERE name = 'weir') SELECT name FROM w
conflicts:
want: SELECT * FROM v => dry

== a rebuild into a table that was committed empty
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
ours: INSERT INTO new SELECT id + 1, name, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
conflicts: tangle,t,[2],-

== a table is emptied, and gets its rows back with other keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT id + 1, name, note FROM keep; DROP TABLE keep
conflicts: tangle,t,[2],-

== a table is emptied, and gets some of its rows back
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'marsh', NULL)
theirs: UPDATE t SET note = 'dry' WHERE id = 2
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM keep WHERE id = 2; DROP TABLE keep
conflicts:
want: SELECT * FROM t => 2,marsh,dry

== a new child whose key would be too long if it followed its parent
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('weir');
  CREATE TABLE c (p TEXT REFERENCES p ON UPDATE CASCADE, label TEXT, PRIMARY KEY (p, label))
ours: UPDATE p SET code = printf('%.*c', 10000, 'x')
theirs: INSERT INTO c VALUES ('weir', printf('%.*c', 10000, 'y'))
conflicts: tangle,p,["weir"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT code, length(label) FROM p, c => weir,10000
done
