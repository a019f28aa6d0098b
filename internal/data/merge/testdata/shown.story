== both leaves each side's new children with its own row
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT);
  CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO sites VALUES ('weir', NULL), ('pool', NULL); INSERT INTO counts VALUES ('weir', 'mayfly', 10), ('pool', 'newt', 2)
ours: UPDATE sites SET note = 'deep' WHERE code = 'weir'; INSERT INTO counts VALUES ('weir', 'heron', 1)
theirs: UPDATE sites SET code = 'ford' WHERE code = 'weir'; INSERT INTO counts VALUES ('ford', 'midge', 7);
  UPDATE counts SET site = 'ford' WHERE species = 'newt'
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT * FROM counts ORDER BY species => weir,heron,1 / {weir|ford},mayfly,10 / ford,midge,7 / ford,newt,2

== both is refused while two new counts of one species clash
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT);
  CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO sites VALUES ('weir', NULL), ('pool', NULL); INSERT INTO counts VALUES ('weir', 'mayfly', 10), ('pool', 'newt', 2)
ours: UPDATE sites SET code = 'dam' WHERE code = 'weir'; INSERT INTO counts VALUES ('dam', 'midge', 1)
theirs: UPDATE sites SET code = 'ford' WHERE code = 'weir'; INSERT INTO counts VALUES ('ford', 'midge', 7)
conflicts: tangle,counts,["dam","midge"],- / delete,sites,["weir"],-
refuse: UPDATE trail_conflicts SET take = 'both' WHERE kind = 'delete'

== both is refused if what a side wrote would stay under the other's row
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT);
  CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO sites VALUES ('weir', NULL), ('pool', NULL); INSERT INTO counts VALUES ('weir', 'mayfly', 10), ('pool', 'newt', 2)
main: INSERT INTO counts VALUES ('weir', 'midge', 3)
ours: UPDATE sites SET note = 'deep' WHERE code = 'weir'; UPDATE counts SET n = n + 1 WHERE species = 'mayfly'
theirs: UPDATE sites SET code = 'ford' WHERE code = 'weir'; UPDATE counts SET n = n + 5 WHERE species = 'midge'
conflicts: delete,sites,["weir"],-
refuse: UPDATE trail_conflicts SET take = 'both'

== both takes a new sample's jars along
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
  CREATE TABLE samples (site TEXT REFERENCES sites ON UPDATE CASCADE, no INTEGER, PRIMARY KEY (site, no));
  CREATE TABLE jars (label TEXT PRIMARY KEY, site TEXT, no INTEGER, FOREIGN KEY (site, no) REFERENCES samples ON UPDATE CASCADE)
ours: UPDATE sites SET note = 'deep'; INSERT INTO samples VALUES ('weir', 1); INSERT INTO jars VALUES ('A', 'weir', 1)
theirs: UPDATE sites SET code = 'ford'; INSERT INTO samples VALUES ('ford', 2); INSERT INTO jars VALUES ('C', 'ford', 2)
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT * FROM jars => A,weir,1 / C,ford,2

== a parent that comes back for an orphan drops no constraint unasked
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'weir')
ours: INSERT INTO samples VALUES (1, 1)
theirs: DELETE FROM sites WHERE id = 1; CREATE UNIQUE INDEX by_name ON sites (name)
conflicts: foreign_key,samples,[1],site
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT DISTINCT kind, table_name FROM trail_conflicts => unique,sites
do: UPDATE sites SET name = 'old weir' WHERE id = 1
done:
refuse: UPDATE sites SET name = 'weir'

== a tangle's ours has a row that a later answer brought back under another key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ours: UPDATE t SET note = 'dry' WHERE id = 1
ana: DELETE FROM t WHERE id = 2
ben: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
cy: UPDATE t SET note = 'deep', id = 7 WHERE id = 2
conflicts of ana ben cy: tangle,t,[1],- / delete,t,[2],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete'
want: SELECT ours LIKE '%deep%' FROM trail_conflicts => 1

== a tangle's ours has a row that a later answer brought back, and whose key was corrected long ago
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (9, 'ford', NULL)
main: UPDATE t SET id = 2 WHERE id = 9
ours: UPDATE t SET note = 'dry' WHERE id = 1
ana: DELETE FROM t WHERE id = 2
ben: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
cy: UPDATE t SET note = 'deep' WHERE id = 2
conflicts of ana ben cy: tangle,t,[1],- / delete,t,[2],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete'
want: SELECT ours LIKE '%deep%' FROM trail_conflicts => 1

== a tangle's ours has a row that a later answer brought back under the key that ours had given it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t VALUES (1, 'weir', NULL), (2, 'ford', NULL)
ben: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: UPDATE t SET note = 'dry' WHERE id = 1; UPDATE t SET id = 7 WHERE id = 2
ana marks ours:
cy marks ours:
ana: DELETE FROM t WHERE id = 7
cy: UPDATE t SET note = 'deep' WHERE id = 7
conflicts of ana ben cy: tangle,t,[1],- / delete,t,[7],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete'
want: SELECT ours LIKE '%deep%' FROM trail_conflicts => 1

== a child that was deleted by hand stays gone, though a query made the others
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3) INSERT INTO samples SELECT i, 'weir' FROM s
ours: UPDATE sites SET note = 'deep'
theirs: DELETE FROM samples WHERE id = 1; DELETE FROM sites
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT count(*), min(id) FROM samples => 2,2

== a child that was deleted by hand stays gone, though the cascade was too large to list
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 4200) INSERT INTO samples SELECT i, 'weir' FROM s
ours: UPDATE sites SET note = 'deep'
theirs: DELETE FROM samples WHERE id = 1; DELETE FROM sites
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT count(*), min(id) FROM samples => 4199,2

== a child that was typed in again before its cascade comes back
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3) INSERT INTO samples SELECT i, 'weir' FROM s
ours: UPDATE sites SET note = 'deep'
theirs: DELETE FROM samples WHERE id = 1; INSERT INTO samples VALUES (1, 'weir'); DELETE FROM sites
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT count(*), min(id) FROM samples => 3,1

== a child whose copy went by a cascade is asked about, and can come back
main: CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3) INSERT INTO samples SELECT i, 'weir' FROM s
ours: UPDATE sites SET note = 'deep'
theirs: INSERT INTO samples SELECT 9, site FROM samples WHERE id = 1; DELETE FROM samples WHERE id = 1; DELETE FROM sites
conflicts: delete,sites,["weir"],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT kind, row_key FROM trail_conflicts_samples => delete,[1] / delete,[2] / delete,[3]
do: UPDATE trail_conflicts_samples SET take = '{ours}'
done:
want: SELECT count(*), min(id) FROM samples => 3,1
