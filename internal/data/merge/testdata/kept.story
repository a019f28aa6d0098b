== a parent comes back with the cells and the children that its deletion removed
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE sites SET herons = herons + 5, depth = 9 WHERE code = 'A'; UPDATE samples SET n = 13; INSERT INTO samples VALUES ('S2', 'A', 40)
ours: DELETE FROM sites WHERE code = 'A'
theirs: INSERT INTO samples VALUES ('S3', 'A', 6)
conflicts: foreign_key,samples,["S3"],site
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites WHERE code = 'A' => A,weir,9.0,15
want: SELECT * FROM samples => S1,A,13 / S2,A,40 / S3,A,6

== a kept row is shown as it will be, and has both sides' additions
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE sites SET herons = herons + 5, depth = 9 WHERE code = 'A'
ours: DELETE FROM sites WHERE code = 'A'
theirs: UPDATE sites SET herons = herons + 5, name = 'upper weir' WHERE code = 'A'
conflicts: delete,sites,["A"],-
want: SELECT {theirs} ->> 'herons', {theirs} ->> 'depth' FROM trail_conflicts => 20,9.0
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites WHERE code = 'A' => A,upper weir,9.0,20

== a cell of a kept row that both sides wrote is asked about, and so is a count that one has set
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE sites SET herons = 3, depth = 9 WHERE code = 'A'
ours: DELETE FROM sites WHERE code = 'A'
theirs: UPDATE sites SET herons = herons + 5, depth = 4 WHERE code = 'A'
conflicts: delete,sites,["A"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT column_name, base, {ours}, {theirs} FROM trail_conflicts => depth,1.0,9.0,4.0 / herons,10,3,15
do: UPDATE trail_conflicts SET take = iif(column_name = 'depth', '{ours}', 'add')
done:
want: SELECT * FROM sites WHERE code = 'A' => A,weir,9.0,8

== a kept row has the key and the parent that it was given before its deletion
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE samples SET label = 'S7', site = 'B'
ours: DELETE FROM samples
theirs: UPDATE samples SET n = 14
conflicts: delete,samples,["S1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM samples => S7,B,14

== a new child follows a parent that comes back under a corrected key
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE sites SET code = 'W' WHERE code = 'A'
ours: DELETE FROM sites WHERE code = 'W'
theirs: INSERT INTO samples VALUES ('S3', 'A', 6)
conflicts: foreign_key,samples,["S3"],site
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM samples => S1,W,12 / S3,W,6

== two people have deleted a row, and only one had heard of all the work on it
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
cy: UPDATE sites SET herons = herons + 5 WHERE code = 'A'
dan marks cy:
dan: UPDATE sites SET herons = herons + 1 WHERE code = 'A'
ours marks cy:
ours: UPDATE sites SET depth = 9 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 40)
ours: DELETE FROM sites WHERE code = 'A'
dan: DELETE FROM sites WHERE code = 'A'
ours merges dan:
theirs: UPDATE sites SET name = 'upper weir' WHERE code = 'A'
conflicts: delete,sites,["A"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites WHERE code = 'A' => A,upper weir,9.0,16
want: SELECT label FROM samples => S1 / S2

== a deletion by a laptop that was behind takes back nothing that it had not heard of
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ann: DELETE FROM sites WHERE code = 'A'
main: UPDATE sites SET depth = 9 WHERE code = 'A'; DELETE FROM samples
ours merges ann: UPDATE trail_conflicts SET take = 'theirs'
theirs: UPDATE sites SET name = 'upper weir' WHERE code = 'A'
conflicts: delete,sites,["A"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites WHERE code = 'A' => A,upper weir,9.0,10
want: SELECT count(*) FROM samples => 0

== a typed row is taken as it is, and gets its children back
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER);
  INSERT INTO sites VALUES ('A', 'weir', 1, 10), ('B', 'ford', 2, 0); INSERT INTO samples VALUES ('S1', 'A', 12)
ours: UPDATE sites SET depth = 9 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 40)
ours: DELETE FROM sites WHERE code = 'A'
theirs: UPDATE sites SET name = 'upper weir' WHERE code = 'A'
conflicts: delete,sites,["A"],-
do: UPDATE trail_conflicts SET value = json_object('code', 'A', 'name', 'weir', 'depth', 1, 'herons', 10)
done:
want: SELECT depth FROM sites WHERE code = 'A' => 1.0
want: SELECT label FROM samples => S1 / S2

== a new child of two deleted parents comes back with the second of them
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE taxa (id INTEGER PRIMARY KEY, note TEXT);
  CREATE TABLE finds (site INTEGER REFERENCES sites ON DELETE CASCADE, taxon INTEGER REFERENCES taxa ON DELETE CASCADE, n INTEGER, PRIMARY KEY (site, taxon));
  INSERT INTO sites VALUES (1, NULL); INSERT INTO taxa VALUES (1, NULL)
ours: INSERT INTO finds VALUES (1, 1, 7)
ours: DELETE FROM sites
ours: DELETE FROM taxa
theirs: UPDATE sites SET note = 'dry'; UPDATE taxa SET note = 'rare'
conflicts: delete,sites,[1],- / delete,taxa,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM finds => 1,1,7

== children that had to be deleted by hand come back with their parent
main: CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT); INSERT INTO visits VALUES (1, 'wier');
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 30), (1, 'midge', 4)
ours: DELETE FROM counts; DELETE FROM visits
theirs: UPDATE visits SET site = 'weir'
conflicts: delete,visits,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT sum(n) FROM counts => 34

== children that were deleted in the commits just before their parent are asked about, and can come back
main: CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT); INSERT INTO visits VALUES (1, 'wier');
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 30), (1, 'midge', 4)
ours: DELETE FROM counts WHERE species = 'midge'
ours: DELETE FROM counts
ours: DELETE FROM visits
theirs: UPDATE visits SET site = 'weir'
conflicts: delete,visits,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT species FROM trail_conflicts_counts => mayfly / midge
refuse: UPDATE trail_conflicts SET take = 'theirs'
do: UPDATE trail_conflicts_counts SET take = '{theirs}'
done:
want: SELECT sum(n) FROM counts => 34

== a child that the keeper has deleted too stays deleted
main: CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT); INSERT INTO visits VALUES (1, 'wier');
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES (1, 'mayfly', 30), (1, 'midge', 4)
ours: DELETE FROM counts; DELETE FROM visits
theirs: UPDATE visits SET site = 'weir'; DELETE FROM counts WHERE species = 'midge'
conflicts: delete,visits,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT sum(n) FROM counts => 30

== a new key that is turned down leaves the references as they were
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'wier');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE SET NULL); INSERT INTO samples VALUES ('S1', 1), ('S2', NULL)
ours: UPDATE sites SET id = 2
theirs: UPDATE sites SET name = 'weir'
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM samples => S1,1 / S2,-

== a kept column has the values that its drop removed, under their rows' present keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2)
ours: UPDATE t SET depth = 9 WHERE id = 1; INSERT INTO t VALUES (3, 'marsh', 3)
ours: ALTER TABLE t DROP COLUMN depth
ours: UPDATE t SET id = 4 WHERE id = 3
theirs: UPDATE t SET depth = 5 WHERE id = 2
conflicts: schema,t,-,depth
follow: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, depth FROM t => 1,9 / 2,5 / 4,3

== a kept column leaves the rest of the commit that dropped it, which swapped two keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2), (3, 'mill', 3)
ours: UPDATE t SET depth = 9 WHERE id = 1
ours: ALTER TABLE t DROP COLUMN depth; UPDATE t SET id = -id WHERE id < 3; UPDATE t SET id = 3 + id WHERE id < 0; INSERT INTO t VALUES (4, 'pool');
  ALTER TABLE t RENAME name TO title; ALTER TABLE t ADD note TEXT; UPDATE t SET note = 'dry' WHERE id = 1
theirs: UPDATE t SET depth = 5 WHERE id = 3
conflicts: schema,t,-,depth
follow: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, title, depth, note FROM t => 1,ford,2,dry / 2,weir,9,- / 3,mill,5,- / 4,pool,-,-

== a cell of a dropped column that both sides wrote is asked about
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2)
ours: UPDATE t SET depth = 9 WHERE id = 1
ours: ALTER TABLE t DROP COLUMN depth
theirs: UPDATE t SET depth = 5 WHERE id = 1
conflicts: schema,t,-,depth
follow: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT kind, row_key, column_name, {ours}, {theirs} FROM trail_conflicts => cell,[1],depth,9,5

== a kept table has the rows and the columns that its drop removed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2)
ours: UPDATE t SET depth = 9; INSERT INTO t VALUES (3, 'marsh', 3); ALTER TABLE t ADD COLUMN note TEXT; UPDATE t SET note = 'dry' WHERE id = 3
ours: DROP TABLE t
theirs: UPDATE t SET depth = 5 WHERE id = 2; INSERT INTO t VALUES (4, 'pool', 4)
conflicts: schema,t,-,-
follow: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT row_key, {ours}, {theirs} FROM trail_conflicts => [2],9,5
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, depth, note FROM t => 1,9,- / 2,5,- / 3,3,dry / 4,4,-

== in a review of many, a kept row is shown and given with what its deletion removed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2)
ours: UPDATE t SET depth = 9
ours: DELETE FROM t
ana: UPDATE t SET name = 'upper weir' WHERE id = 1
ben: UPDATE t SET name = 'old ford' WHERE id = 2
conflicts of ana ben: delete,t,[1],- / delete,t,[2],-
want: SELECT theirs ->> 'depth' FROM trail_conflicts => 9 / 9
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben'
want: SELECT * FROM t => 2,old ford,9
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,upper weir,9 / 2,old ford,9

== two inserts of one key clash in a kept column too
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER)
ours: INSERT INTO t VALUES (1, 'weir', 9)
ours: ALTER TABLE t DROP COLUMN depth
theirs: INSERT INTO t VALUES (1, 'weir', 5)
conflicts: schema,t,-,depth
follow: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT kind, row_key, column_name, {ours}, {theirs} FROM trail_conflicts => cell,[1],depth,9,5

== a foreign key that the deleter never had brings no child back
main: CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT); INSERT INTO visits VALUES (1, 'wier');
  CREATE TABLE counts (id INTEGER PRIMARY KEY, visit INTEGER); INSERT INTO counts VALUES (1, 1)
ours: DELETE FROM counts; DELETE FROM visits
theirs: UPDATE visits SET site = 'weir'; ALTER TABLE counts ADD CONSTRAINT at FOREIGN KEY (visit) REFERENCES visits
conflicts: delete,visits,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT count(*) FROM counts => 0

== a cell of a kept row takes either answer, though another row had its key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, depth INTEGER); INSERT INTO t VALUES (1, 'weir', 1)
ours: UPDATE t SET depth = 9
ours: DELETE FROM t
ours: INSERT INTO t VALUES (1, 'ford', 2)
theirs: UPDATE t SET depth = 5
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT {ours}, {theirs} FROM trail_conflicts => 9,5
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,weir,5

== a count that came back with a typed number is not added up
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO sites VALUES (1, 10)
cy: UPDATE sites SET n = 20
ours: DELETE FROM sites
ours merges cy: UPDATE trail_conflicts SET take = 'theirs'
theirs: UPDATE sites SET n = n + 3
conflicts: cell,sites,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT count(*) FROM trail_conflicts => 1

== a kept row lacks an edit that was taken back beside its deletion
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)
cy: UPDATE sites SET name = 'slip'
theirs marks cy:
cy: UPDATE sites SET name = 'weir'
ours: DELETE FROM sites
ours merges cy:
theirs: UPDATE sites SET n = n + 5
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites => 1,weir,15

== a table is kept unasked if its parents were only edited or deleted since its drop
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('A', 'weir'), ('B', 'mill'), ('C', 'ford');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 'A')
ours: DROP TABLE samples
ours: UPDATE sites SET name = 'old weir' WHERE code = 'A'; UPDATE sites SET code = 'D' WHERE code = 'B'; DELETE FROM sites WHERE code = 'C'
theirs: INSERT INTO samples VALUES ('S2', 'A')
conflicts: schema,samples,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT label, name FROM samples JOIN sites ON site = code ORDER BY 1 => S1,old weir / S2,old weir

== a table whose parents have swapped their keys since its drop comes back only by a revert
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('A', 'weir'), ('B', 'mill');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 'A'), ('S2', 'B')
ours: DROP TABLE samples
ours: UPDATE sites SET code = 'C' WHERE code = 'B'; INSERT INTO sites VALUES ('B', 'bridge')
theirs: INSERT INTO samples VALUES ('S3', 'A')
conflicts: schema,samples,-,-
follow: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT label, name FROM samples JOIN sites ON site = code ORDER BY 1 => S1,weir / S2,mill / S3,weir

== a table whose parent table was dropped with other work comes back only with that work
main: CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('A', 'weir');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites)
ours: INSERT INTO sites VALUES ('B', 'mill')
ours: DROP TABLE samples; DROP TABLE sites
theirs: INSERT INTO samples VALUES ('S1', 'A')
conflicts: schema,samples,-,- / schema,sites,-,-
follow: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name, (SELECT label FROM samples WHERE site = code) FROM sites => weir,S1 / mill,-

== a child that was entered again with its parent, but at another, is no question
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, jar INTEGER);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'); INSERT INTO samples VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30)
ours: DELETE FROM samples; DELETE FROM sites; INSERT INTO sites VALUES (1, 'Weir'), (2, 'ford'); INSERT INTO samples VALUES (1, 2, 10), (2, 1, 20), (3, 2, 31)
theirs: UPDATE samples SET jar = 25 WHERE id = 2
conflicts: tangle,samples,[2],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT row_key, {ours} ->> 'jar', {theirs} ->> 'jar' FROM trail_conflicts => [3],31,30
do: UPDATE trail_conflicts_samples SET take = '{theirs}'
done:
want: SELECT * FROM samples => 1,2,10 / 2,1,25 / 3,1,30

== a kept row has what was added before its deletion, though it has left the table's former key since
main: CREATE TABLE samples (id INTEGER PRIMARY KEY, tag TEXT, n COUNTER); INSERT INTO samples VALUES (1, 'a', 16)
ours: UPDATE samples SET id = 3; ALTER TABLE samples DROP PRIMARY KEY; ALTER TABLE samples ADD PRIMARY KEY (tag)
theirs: UPDATE samples SET n = n + 64
theirs: DELETE FROM samples
conflicts: delete,samples,["a"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM samples => 3,a,80
