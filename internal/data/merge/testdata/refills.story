== a refill from a table that is no copy, against an edit of a row that it left as it was
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'marsh'), (2, 'ford'), (3, 'weir')
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE id = 2
conflicts:
want: SELECT name FROM t WHERE note = 'deep' => ford

== such a refill, against an edit of a row whose key it gave to another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'marsh'), (2, 'ford'), (3, 'weir')
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== such a refill, against the deletion of that row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'marsh'), (2, 'ford'), (3, 'weir')
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT * FROM s
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-

== such a refill, against a new child of that row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'ford'), (2, 'weir');
  CREATE TABLE c (id INTEGER PRIMARY KEY, site INTEGER REFERENCES t)
ours: DELETE FROM t; INSERT INTO t SELECT * FROM s
theirs: INSERT INTO c VALUES (7, 1)
conflicts: tangle,t,[1],-

== rows are renumbered by REPLACE
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ours: REPLACE INTO t SELECT 3 - id, name, note FROM t
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-

== an upsert from another table is an edit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'wier', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'weir')
ours: INSERT INTO t (id, name) SELECT * FROM s WHERE true ON CONFLICT DO UPDATE SET name = excluded.name
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts:
want: SELECT * FROM t => 1,weir,deep

== a load from another table, beside a deletion and an edit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'wier', NULL), (2, 'ford', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (5, 'bay')
ours: DELETE FROM t WHERE id = 2; UPDATE t SET name = 'weir'; INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE id = 1; DELETE FROM t WHERE id = 2
conflicts:
want: SELECT * FROM t => 1,weir,deep / 5,bay,-

== both sides refresh a summary alike
main: CREATE TABLE s (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO s VALUES (1, 'weir', 2), (2, 'ford', 3);
  CREATE TABLE t (site TEXT PRIMARY KEY, total INTEGER); INSERT INTO t SELECT site, sum(n) FROM s GROUP BY site; INSERT INTO s VALUES (3, 'weir', 5)
ours: DELETE FROM t; INSERT INTO t SELECT site, sum(n) FROM s GROUP BY site
theirs: DELETE FROM t; INSERT INTO t SELECT site, sum(n) FROM s GROUP BY site; INSERT INTO s VALUES (4, 'bay', 1)
conflicts: cell,t,["weir"],total
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => ford,3 / weir,7

== a copy gets some of its rows from a table that is no copy
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'marsh'), (3, 'weir')
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM t WHERE id = 2;
  INSERT INTO new (id, name) SELECT * FROM s; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-

== the original is renumbered after its copy was committed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE c (id INTEGER PRIMARY KEY, site INTEGER REFERENCES t ON UPDATE CASCADE)
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO new SELECT * FROM t
ours: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: INSERT INTO c VALUES (7, 1)
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT name FROM c JOIN t ON t.id = site => weir

== an untraced rebuild, against an addition to a row that it left as it was
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 5), (2, 'ford', 5), (3, 'marsh', 5)
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, n COUNTER)
ours: INSERT INTO new SELECT 4 - id, name, n FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET n = n + 2 WHERE id = 2
conflicts:
want: SELECT * FROM t => 1,marsh,5 / 2,ford,7 / 3,weir,5

== an untraced rebuild, against a deletion and new keys that the table never had
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT)
ours: INSERT INTO new SELECT id + 100, upper(name) FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-

== a rebuild that swaps rows, against the dropping of the column that tells them apart
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ours: CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
ours: INSERT INTO new SELECT 3 - id, name, note FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET note = 'deep' WHERE id = 1; ALTER TABLE t DROP name
conflicts: schema,t,-,name / tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,ford,- / 2,weir,-

== a foreign key is made and dropped again, against a swap of its parents
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'weir'), (2, 'ford'); CREATE TABLE c (id INTEGER PRIMARY KEY, site INTEGER)
ours: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id
theirs: ALTER TABLE c ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES p; INSERT INTO c VALUES (7, 2)
theirs: ALTER TABLE c DROP CONSTRAINT at_site
conflicts: schema,c,-,- / schema,p,-,-

== a foreign key is dropped, and both sides have added its parent alike
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE c (id INTEGER PRIMARY KEY, site INTEGER, CONSTRAINT at_site FOREIGN KEY (site) REFERENCES p)
ours: INSERT INTO p VALUES (3, 'bay'); INSERT INTO c VALUES (6, 3)
theirs: INSERT INTO p VALUES (3, 'bay'); INSERT INTO c VALUES (7, 3)
theirs: ALTER TABLE c DROP CONSTRAINT at_site
conflicts:
want: SELECT * FROM c => 6,3 / 7,3

== a refill from a backup with keys that the table never had, against a deletion
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT id + 100, upper(name) FROM keep; DROP TABLE keep
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 2,ford

== a refill, against the dropping of the column that tells the rows apart
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 3 - id, name, note FROM keep; DROP TABLE keep
theirs: UPDATE t SET note = 'deep' WHERE id = 1; ALTER TABLE t DROP name
conflicts: schema,t,-,name / tangle,t,[1],-

== an edit before a refill from a backup, against an edit of another cell
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'wier', NULL), (2, 'ford', NULL)
ours: UPDATE t SET name = 'weir' WHERE id = 1; CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM keep; DROP TABLE keep
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts:
want: SELECT * FROM t => 1,weir,deep / 2,ford,-

== a rebuild without a key adds a column of UUIDs, against a deletion
main: CREATE TABLE t (name TEXT); INSERT INTO t VALUES ('weir'), ('ford'), ('ford')
ours: CREATE TABLE new (name TEXT, tag UUID DEFAULT (uuid())); INSERT INTO new (name) SELECT * FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: DELETE FROM t WHERE name = 'weir'
conflicts: delete,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name, count(DISTINCT tag) FROM t GROUP BY name => ford,2

== a rebuild through a staging table adds a column of UUIDs, against a deletion
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford'), (3, 'ford')
ours: CREATE TABLE staging AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, tag TEXT DEFAULT (uuid()));
  INSERT INTO t (id, name) SELECT * FROM staging; DROP TABLE staging
theirs: DELETE FROM t WHERE name = 'weir'
conflicts: delete,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name, count(DISTINCT tag) FROM t GROUP BY name => ford,2

== a table is emptied, and a later commit refills it with keys that it never had, against a deletion
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'weir'), (2, 'ford')
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t
ours: INSERT INTO t SELECT id + 100, name FROM keep
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-

== an empty table gets rows from its archive, and the other side types one of them
main: CREATE TABLE t (site TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('weir', 2), ('ford', 3)
main: CREATE TABLE old AS SELECT * FROM t; DELETE FROM t
ours: INSERT INTO t SELECT site, 0 FROM old
theirs: INSERT INTO t VALUES ('ford', 1)
conflicts: cell,t,["ford"],n

== a refill is reverted, answered ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
main: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep
ours reverts main
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[3],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM t => 1,weir,- / 2,ford,- / 3,marsh,-

== a refill is reverted, answered theirs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
main: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep
ours reverts main
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[3],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,marsh,- / 2,ford,- / 3,weir,deep

== a table is restored from before a refill, answered ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
old marks main
main: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep
ours restores old t:
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[3],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM t => 1,weir,- / 2,ford,- / 3,marsh,-

== a table is restored from before a refill, answered theirs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
old marks main
main: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep
ours restores old t:
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[3],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,marsh,- / 2,ford,- / 3,weir,deep

== a table is emptied in two commits and refilled, answered ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t WHERE id = 2
ours: DELETE FROM t; INSERT INTO t SELECT id + 100, name, note FROM keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM t => 101,weir,- / 102,ford,- / 103,marsh,-

== a table is emptied in two commits and refilled, answered theirs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t WHERE id = 2
ours: DELETE FROM t; INSERT INTO t SELECT id + 100, name, note FROM keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a later batch comes from a table that is no copy, answered ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (2, 'weir'), (3, 'ford'), (4, 'marsh')
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT * FROM s WHERE id < 4
ours: INSERT INTO t (id, name) SELECT * FROM s WHERE id = 4; INSERT INTO t VALUES (9, 'bay', NULL)
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM t => 2,weir,- / 3,ford,- / 4,marsh,- / 9,bay,-

== a later batch comes from a table that is no copy, answered theirs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL);
  CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (2, 'weir'), (3, 'ford'), (4, 'marsh')
ours: DELETE FROM t; INSERT INTO t (id, name) SELECT * FROM s WHERE id < 4
ours: INSERT INTO t (id, name) SELECT * FROM s WHERE id = 4; INSERT INTO t VALUES (9, 'bay', NULL)
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,- / 9,bay,-

== a refill is copied, and a later commit swaps the copy in, answered ours
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep;
  CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM t
ours: DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM t => 1,marsh,- / 2,ford,- / 3,weir,-

== a refill is copied, and a later commit swaps the copy in, answered theirs
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep;
  CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO new SELECT * FROM t
ours: DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== REPLACE writes the table's own rows under their keys, beside a deletion that both sides made
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: REPLACE INTO t SELECT id, upper(name), note FROM t WHERE id = 1; DELETE FROM t WHERE id = 3
theirs: UPDATE t SET note = 'deep' WHERE id = 1; DELETE FROM t WHERE id = 3
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,deep / 2,ford,-

== REPLACE takes its keys from the table, and its cells from other rows of that
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: REPLACE INTO t SELECT a.id, b.name, b.note FROM t a JOIN t b ON b.id = 4 - a.id
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a table is made again, and a later commit fills it with exchanged keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
ours: INSERT INTO t SELECT 4 - id, name, note FROM keep; DROP TABLE keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a table is made again, and a later commit fills it with unused keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT)
ours: INSERT INTO t SELECT id + 10, upper(name), note FROM keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== an empty table is swapped in, and a later commit fills it with unused keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, note TEXT); DROP TABLE t; ALTER TABLE new RENAME TO t
ours: INSERT INTO t SELECT id + 10, name, note FROM keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a table is made again, gets a typed row, and is filled from a table that is no copy
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE s (id INTEGER, name TEXT); INSERT INTO s VALUES (11, 'Weir'), (12, 'Ford')
ours: DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (3, 'marsh', NULL);
  INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== altered copies are renumbered onto the old keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: INSERT INTO t SELECT 1004 - id, upper(name), note FROM t; DELETE FROM t WHERE id < 1000; UPDATE t SET id = id - 1000
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== altered copies are renumbered onto the next keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: INSERT INTO t SELECT 1001 + id, upper(name), note FROM t; DELETE FROM t WHERE id < 1000; UPDATE t SET id = id - 1000
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== altered copies are renumbered onto the next keys by a later commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: INSERT INTO t SELECT 1001 + id, upper(name), note FROM t
ours: DELETE FROM t WHERE id < 1000
ours: UPDATE t SET id = id - 1000
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a row is typed under a deleted key, and the old one then comes back under another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'spring', NULL);
  INSERT INTO t SELECT 4, name, note FROM keep WHERE id = 1
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a typed row replaces one that then comes back under another key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; REPLACE INTO t VALUES (1, 'spring', NULL); INSERT INTO t SELECT 4, name, note FROM keep WHERE id = 1
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a row is typed under a deleted key before a refill from a table that is no copy
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE s (id INTEGER, name TEXT); INSERT INTO s VALUES (2, 'weir'), (4, 'ford')
ours: DELETE FROM t WHERE id < 3; INSERT INTO t VALUES (1, 'spring', NULL); INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a row is typed in again beside a load from another table
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE s (id INTEGER, name TEXT); INSERT INTO s VALUES (5, 'bay'); DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'Weir', NULL);
  INSERT INTO t (id, name) SELECT * FROM s
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,Weir,- / 2,ford,- / 3,marsh,- / 5,bay,-

== every row is added to, one is deleted, and one comes from an archive, against an addition
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3), (2, 5), (3, 0)
main: CREATE TABLE old AS SELECT * FROM t
ours: UPDATE t SET n = n + 10; DELETE FROM t WHERE id = 2; INSERT INTO t SELECT 7, 0 FROM old WHERE id = 3
theirs: UPDATE t SET n = n + 3 WHERE id = 1
conflicts:
want: SELECT * FROM t => 1,16 / 3,10 / 7,0

== rows are made from the table's own, beside a swap and a deletion that both sides made
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: INSERT INTO t SELECT id + 20, name, 'new' FROM t WHERE id = 1; DELETE FROM t WHERE id = 3
ours: UPDATE t SET id = id + 10 WHERE id < 3; UPDATE t SET id = 13 - id WHERE id IN (11, 12)
theirs: DELETE FROM t WHERE id = 3
conflicts:
want: SELECT * FROM t => 1,ford,- / 2,weir,- / 21,weir,new

== both sides type a table in again
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'Weir', NULL), (2, 'ford', NULL)
theirs: DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', 'deep'), (2, 'ford', NULL)
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,deep / 2,ford,-

== a table is typed in again with another key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: DROP TABLE t; CREATE TABLE t (id INTEGER, name TEXT PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts:
want: SELECT name FROM t WHERE note = 'deep' => weir

== a table is made again with a typed row, and a later commit fills it from its backup
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (3, 'marsh', NULL)
ours: INSERT INTO t SELECT id + 10, upper(name), note FROM keep WHERE id < 3
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a table is made again with one more column, and a later commit fills it from its backup
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT, depth INT)
ours: INSERT INTO t SELECT id + 10, upper(name), note, NULL FROM keep
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT id, name, note FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a row is typed under a deleted key after a query has put another back as it was
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t WHERE id < 3; INSERT INTO t SELECT * FROM keep WHERE id = 2; INSERT INTO t VALUES (1, 'spring', NULL)
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,marsh,-

== a row is updated between two queries that put rows back as they were
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM keep WHERE id = 1; UPDATE t SET name = 'Weir';
  INSERT INTO t SELECT * FROM keep WHERE id > 1
theirs: UPDATE t SET note = 'deep' WHERE name = 'weir'
conflicts:
want: SELECT * FROM t => 1,Weir,deep / 2,ford,- / 3,marsh,-

== a season is carried over after an old one was deleted, against a row under one of its keys
main: CREATE TABLE t (site TEXT, year INT, n COUNTER, PRIMARY KEY (site, year)); INSERT INTO t VALUES ('weir', 2025, 1), ('weir', 2026, 3), ('ford', 2026, 5)
ours: DELETE FROM t WHERE year = 2025
ours: INSERT INTO t SELECT site, 2027, n FROM t
theirs: INSERT INTO t VALUES ('weir', 2027, 4)
conflicts: cell,t,["weir",2027],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT site, n FROM t WHERE year = 2027 => ford,5 / weir,7

== rows are copied after a deletion, and their originals are deleted later
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)
ours: DELETE FROM t WHERE id = 3
ours: INSERT INTO t SELECT id + 10, name, note FROM t
ours: UPDATE t SET name = upper(name)
ours: DELETE FROM t WHERE id < 10
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,WEIR,deep / 2,FORD,- / 3,marsh,-

== one commit copies a table's own row, and takes a deleted one from a copy
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL); CREATE TABLE backup AS SELECT * FROM t
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t SELECT 3, name, note FROM t; INSERT INTO t SELECT 4, upper(name), note FROM backup WHERE id = 1
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: delete,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,ford,- / 4,WEIR,-

== the same, but the deleted row comes back with the cells that it had
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL); CREATE TABLE backup AS SELECT * FROM t
ours: DELETE FROM t WHERE id = 1
ours: INSERT INTO t SELECT 3, name, note FROM t; INSERT INTO t SELECT 4, name, note FROM backup WHERE id = 1
theirs: UPDATE t SET note = 'deep' WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,weir,deep / 2,ford,- / 3,ford,-

== both sides copy a table to one new name, and drop it
main: CREATE TABLE log (tag TEXT, v INT); INSERT INTO log VALUES ('a', 1), ('b', 2)
ours: CREATE TABLE log2 AS SELECT tag, v AS value FROM log; DROP TABLE log
theirs: UPDATE log SET v = 3 WHERE tag = 'b'; CREATE TABLE log2 AS SELECT tag, v AS value FROM log; DROP TABLE log
conflicts: schema,log2,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM log2 ORDER BY tag => a,1 / b,3

== an addition before a refill that swaps the rows, against another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 3), (2, 'ford', 5)
ours: UPDATE t SET n = n + 10 WHERE id = 1; CREATE TABLE keep AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT 3 - id, name, n FROM keep; DROP TABLE keep
theirs: UPDATE t SET n = n + 100 WHERE id = 1
conflicts: tangle,t,[1],-

== a refill that takes back the second of two additions, against another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = n + 10; CREATE TABLE keep AS SELECT * FROM t; UPDATE t SET n = n + 5; REPLACE INTO t SELECT * FROM keep; DROP TABLE keep
theirs: UPDATE t SET n = n + 100
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM t => 113

== a table is copied to another name and dropped, against an addition
main: CREATE TABLE fish (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO fish VALUES (1, 3), (2, 5)
ours: CREATE TABLE catches (id INTEGER PRIMARY KEY, n COUNTER); CREATE TABLE nets (id INTEGER PRIMARY KEY); INSERT INTO nets VALUES (7)
ours: CREATE TABLE staged AS SELECT * FROM fish; INSERT INTO catches SELECT * FROM staged; DROP TABLE staged
ours: DROP TABLE fish
theirs: UPDATE fish SET n = n + 100 WHERE id = 1
conflicts: schema,catches,-,- / schema,fish,-,-
do: UPDATE trail_conflicts SET take = '{theirs}' WHERE table_name = 'fish'
done:
refuse: SELECT * FROM catches
want: SELECT n, nets.id FROM fish, nets => 103,7 / 5,7

== a table is shared out to a new one and an older one, against an edit
main: CREATE TABLE fish (id INTEGER PRIMARY KEY, n INT); INSERT INTO fish VALUES (1, 3), (2, 5); CREATE TABLE eels (id INTEGER PRIMARY KEY, n INT); INSERT INTO eels VALUES (9, 1)
ours: CREATE TABLE trout AS SELECT * FROM fish WHERE id = 1; INSERT INTO eels SELECT * FROM fish WHERE id = 2; DROP TABLE fish
theirs: UPDATE fish SET n = 4 WHERE id = 1
conflicts: schema,eels,-,- / schema,fish,-,- / schema,trout,-,-
do: UPDATE trail_conflicts SET take = '{theirs}' WHERE table_name = 'trout'
done:
refuse: SELECT * FROM trout
want: SELECT * FROM fish UNION ALL SELECT * FROM eels => 1,4 / 2,5 / 9,1

== a table is copied and dropped, against the edits of two branches
main: CREATE TABLE fish (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO fish VALUES (1, 3), (2, 5)
ours: CREATE TABLE catches AS SELECT * FROM fish; DROP TABLE fish
ben: UPDATE fish SET n = n + 100 WHERE id = 1
caz: UPDATE fish SET n = n + 10
conflicts of ben caz: schema,catches,-,- / schema,fish,-,-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben' AND table_name = 'fish'
done:
refuse: SELECT * FROM catches
want: SELECT n FROM fish => 113 / 15

== a table is copied and dropped, against work elsewhere
main: CREATE TABLE fish (id INTEGER PRIMARY KEY, n INT); INSERT INTO fish VALUES (1, 3); CREATE TABLE eels (id INTEGER PRIMARY KEY, n INT)
ours: INSERT INTO eels SELECT * FROM fish; DROP TABLE fish
theirs: INSERT INTO eels VALUES (9, 1)
conflicts:
want: SELECT * FROM eels => 1,3 / 9,1

== an edit and a refill in one commit, in a table without a key
main: CREATE TABLE t (name TEXT, n COUNTER); INSERT INTO t VALUES ('weir', 3), ('ford', 5), ('mill', 7)
ours: UPDATE t SET n = n + 10 WHERE name = 'weir'; DELETE FROM t WHERE name = 'mill'; INSERT INTO t VALUES ('bay', 1);
  CREATE TABLE c AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM c; DROP TABLE c
theirs: UPDATE t SET n = n + 100 WHERE name <> 'mill'
conflicts:
want: SELECT * FROM t ORDER BY name => bay,1 / ford,105 / weir,113

== rows that have traded values before such a rebuild stay themselves
main: CREATE TABLE t (name TEXT, note TEXT); INSERT INTO t VALUES ('weir', NULL), ('ford', NULL), ('mill', NULL)
ours: UPDATE t SET name = CASE name WHEN 'weir' THEN 'ford' WHEN 'ford' THEN 'weir' ELSE 'bay' END;
  CREATE TABLE c AS SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t
theirs: UPDATE t SET note = 'dry' WHERE name = 'weir'
conflicts:
want: SELECT * FROM t ORDER BY name => bay,- / ford,dry / weir,-
