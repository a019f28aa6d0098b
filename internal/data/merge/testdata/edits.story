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

== what is added to a count by hand counts on top of a side, but not of a value
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = n + 3
conflicts of ana: cell,t,[1],n / cell,t,[2],n / cell,t,[3],n
do: UPDATE t SET n = n + 100 WHERE id < 3; UPDATE t SET n = 112 WHERE id = 3
do: UPDATE t SET id = 4 WHERE id = 2; UPDATE t SET n = n + 1000 WHERE id = 4
refuse: UPDATE trail_conflicts SET value = 20 WHERE row_key = '[1]'
refuse: UPDATE trail_conflicts SET take = 'add' WHERE row_key = '[3]'
do: UPDATE trail_conflicts SET take = CASE row_key WHEN '[1]' THEN 'theirs' WHEN '[2]' THEN 'add' ELSE 'ours' END
done:
want: SELECT * FROM t => 1,113 / 3,112 / 4,1115

== so it does in a merge of several
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = n + 3
ben: UPDATE t SET n = n + 4 WHERE id = 2
conflicts of ana ben: cell,t,[1],n / cell,t,[2],n / cell,t,[2],n / cell,t,[3],n
do: UPDATE t SET n = n + 100 WHERE id < 3; UPDATE t SET n = 112 WHERE id = 3
refuse: UPDATE trail_conflicts SET value = 20 WHERE row_key = '[1]'
refuse: UPDATE trail_conflicts SET take = 'add' WHERE row_key = '[3]'
do: UPDATE trail_conflicts SET take = 'theirs' WHERE row_key = '[1]'
do: UPDATE trail_conflicts SET take = 'add' WHERE row_key = '[2]' AND source = 'ana'
do: UPDATE t SET id = 4 WHERE id = 2; UPDATE t SET n = n + 1000 WHERE id = 4
do: UPDATE trail_conflicts SET take = iif(row_key = '[2]', 'add', 'ours')
done:
want: SELECT * FROM t => 1,113 / 3,112 / 4,1119

== ours for a check takes an addition by hand back only if that breaks it too
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n <= 100)); INSERT INTO t VALUES (1, 50), (2, 50)
ours: UPDATE t SET n = n + 30
ana: UPDATE t SET n = n + 40
conflicts of ana: check,t,[1],n / check,t,[2],n
do: UPDATE t SET n = n + 5 WHERE id = 1; UPDATE t SET n = n + 25 WHERE id = 2
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,85 / 2,80

== a constraint that only an edit breaks costs that edit, and no branch's work
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, CHECK (a < b)); INSERT INTO t VALUES (1, 1, 10)
ours: INSERT INTO t VALUES (2, 1, 2)
ana: UPDATE t SET a = 8
ben: UPDATE t SET b = 6
conflicts of ana ben: check,t,[1],-
do: UPDATE t SET b = 7 WHERE id = 1
do: UPDATE trail_conflicts SET take = 'ours'
refuse: UPDATE trail_conflicts SET take = 'theirs'
refuse: UPDATE trail_conflicts SET take = 'base'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,8,10 / 2,1,2

== a parent that was deleted by hand comes back for the child that an answer brings
main: CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1), (2), (3), (4);
  CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p); INSERT INTO c VALUES (1, 1)
ours: UPDATE c SET p = 2
ana: UPDATE c SET p = 3
ben: INSERT INTO p VALUES (5)
conflicts of ana ben: cell,c,[1],p
do: DELETE FROM p WHERE id IN (3, 4)
do: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT c.p, (SELECT group_concat(id, ' ') FROM p) FROM c => 3,1 2 3 5

== a conflict that an edit had mended goes back to its turn once that edit is undone
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring INT UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)
ours: UPDATE t SET ring = 7 WHERE id = 1; UPDATE t SET ring = 4 WHERE id = 3
ana: UPDATE t SET ring = 7 WHERE id = 2
ben: UPDATE t SET ring = 9 WHERE id = 3
conflicts of ana ben: unique,t,[1],ring / unique,t,[2],ring / cell,t,[3],ring
do: UPDATE t SET ring = 9 WHERE id = 2
do: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours' WHERE row_key = '[3]'
want: SELECT source, row_key FROM trail_conflicts => ana,[1] / ana,[2]
do: UPDATE trail_conflicts SET take = 'ours'
done:
refuse: INSERT INTO t VALUES (4, 7)
want: SELECT * FROM t => 1,7 / 2,2 / 3,9

== an edit that mends one check and breaks another costs neither
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, c INT, CHECK (a < b), CHECK (b < c)); INSERT INTO t VALUES (1, 1, 10, 50)
ours: UPDATE t SET a = 8, c = 40
ana: UPDATE t SET b = 6
ben: UPDATE t SET c = 11
conflicts of ana ben: check,t,[1],- / cell,t,[1],c
do: UPDATE t SET b = 20
do: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts SET take = 'ours'
do: UPDATE trail_conflicts SET take = 'ours'
done:
refuse: UPDATE t SET a = 10
want: SELECT * FROM t => 1,8,10,11

== in a merge of several, a correction by hand follows the row that an answer renumbers
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1);
  CREATE TABLE c (id INTEGER PRIMARY KEY, t INT REFERENCES t ON UPDATE CASCADE); INSERT INTO c VALUES (1, 1)
ours: UPDATE t SET id = 2
ana: UPDATE t SET id = 3
ben: INSERT INTO t VALUES (5, 5)
conflicts of ana ben: delete,t,[1],-
do: UPDATE t SET a = 7 WHERE id = 2; INSERT INTO c VALUES (2, 2)
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT t.id, a, c.id FROM t JOIN c ON c.t = t.id => 3,7,1 / 3,7,2

== a row that is renumbered by hand counts as edited only where it differs from itself
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')
ours: ALTER TABLE t ADD depth INT DEFAULT 0; UPDATE t SET depth = 3 WHERE id = 2
ana: ALTER TABLE t ADD depth INT DEFAULT 5
conflicts of ana: schema,t,-,depth
do: UPDATE t SET id = 9, name = 'z' WHERE id = 4
do: BEGIN; UPDATE t SET id = 4 WHERE id = 3; UPDATE t SET id = 3, depth = 0 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 1; COMMIT
do: UPDATE t SET id = 1 WHERE id = 2
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,a,5 / 3,b,0 / 4,c,5 / 9,z,5

== ours brings a misfit back to a row that has had its key back
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)
ours: ALTER TABLE t ADD depth TEXT; UPDATE t SET depth = 'shallow'
ana: ALTER TABLE t ADD depth INTEGER
conflicts of ana: schema,t,-,depth
do: UPDATE trail_conflicts SET take = 'theirs' WHERE row_key IS NULL
do: UPDATE t SET id = 5
do: UPDATE t SET id = 1
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,shallow

== a new key by hand makes room for both in a merge of several
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (4, 'mill');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE, n INT); INSERT INTO samples VALUES (1, 1, 0)
ours: INSERT INTO sites VALUES (3, 'ford'); INSERT INTO samples VALUES (2, 3, 0); UPDATE samples SET n = 1
ana: UPDATE sites SET id = 3 WHERE id = 1
ben: UPDATE samples SET n = 2; UPDATE sites SET name = 'old mill' WHERE id = 4
conflicts of ana ben: cell,samples,[1],n / tangle,sites,[1],-
refuse: UPDATE trail_conflicts SET take = 'both' WHERE source = 'ana'
do: UPDATE sites SET id = 5, name = 'deep ford' WHERE id = 3
do: UPDATE trail_conflicts SET take = 'both' WHERE source = 'ana'
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM sites => 3,weir / 4,old mill / 5,deep ford
want: SELECT * FROM samples => 1,3,2 / 2,5,1

== a turn's broken constraint follows its row to a new key, and still takes a side
main: CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, top INT, foot INT, CHECK (top <= foot)); INSERT INTO t VALUES (1, NULL, 0, 9), (2, NULL, 0, 9)
ours: UPDATE t SET note = 'dry' WHERE id = 1; UPDATE t SET top = 1, foot = 5 WHERE id = 2
ana: UPDATE t SET note = 'wet' WHERE id = 1
ben: UPDATE t SET top = 7 WHERE id = 2
conflicts of ana ben: cell,t,[1],note / cell,t,[2],top
do: UPDATE t SET id = 21 WHERE id = 2
do: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'top'
want: SELECT source, row_key FROM trail_conflicts WHERE kind = 'check' => ben,[21]
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,wet,0,9 / 21,-,7,9

== a new row under a renumbered row's key has edits of its own, which move with it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')
ours: ALTER TABLE t ADD depth INT DEFAULT 0
ana: ALTER TABLE t ADD depth INT DEFAULT 5
conflicts of ana: schema,t,-,depth
do: UPDATE t SET id = 7 WHERE id = 1
do: INSERT INTO t VALUES (1, 'marsh', 0)
do: UPDATE t SET id = 8 WHERE id = 1
do: UPDATE t SET id = 9 WHERE id = 8
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 2,ford,5 / 7,weir,5 / 9,marsh,0

== ours ends a review whose broken row has got another kind of key by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, tag TEXT NOT NULL, top INT, foot INT, CHECK (top <= foot)); INSERT INTO t VALUES (1, 'a', 0, 9);
  CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: UPDATE t SET foot = 5
ana: INSERT INTO u VALUES (1)
ben: UPDATE t SET top = 7
conflicts of ana ben: check,t,[1],-
do: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (tag)
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT tag, top, foot FROM t => a,0,5

== ours finds a broken row that has got another kind of key by hand
main: CREATE TABLE t (id INTEGER PRIMARY KEY, tag TEXT NOT NULL, top INT, foot INT, CHECK (top <= foot)); INSERT INTO t VALUES (1, 'a', 0, 9)
ours: UPDATE t SET foot = 5
ben: UPDATE t SET top = 7
conflicts of ben: check,t,[1],-
do: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (tag)
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT tag, top, foot FROM t => a,0,5

== and one that has no key any more
main: CREATE TABLE t (id INTEGER PRIMARY KEY, top INT, foot INT, CHECK (top <= foot)); INSERT INTO t VALUES (1, 0, 9)
ours: UPDATE t SET foot = 5
ben: UPDATE t SET top = 7
conflicts of ben: check,t,[1],-
do: ALTER TABLE t DROP PRIMARY KEY
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT id, top, foot FROM t => 1,0,5
