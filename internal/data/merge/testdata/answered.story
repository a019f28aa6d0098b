== an edit of a row that an answer removed doesn't reach the row that came back
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'theirs'
theirs: UPDATE sites SET n = n + 3 WHERE id = 1
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM sites => 1,ford,3 / 2,marsh,0

== a child of a row that an answer removed doesn't go to the row that came back
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'theirs'
theirs: INSERT INTO samples VALUES ('S2', 1)
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT name, (SELECT count(*) FROM samples) FROM sites WHERE id = 1 => old weir,0

== a row outside an answered tangle merges
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'theirs'
theirs: UPDATE sites SET name = 'fen' WHERE id = 2
conflicts:
want: SELECT name FROM sites => old weir / fen

== additions go on adding up after a tangle is turned down
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
ours: UPDATE sites SET n = n + 4 WHERE id = 1
theirs: UPDATE sites SET n = n + 3 WHERE id = 1
conflicts:
want: SELECT * FROM sites => 1,ford,7 / 2,marsh,0

== two curators answer a tangle alike
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'theirs'
theirs merges ben: UPDATE trail_conflicts SET take = 'theirs'
conflicts:
want: SELECT name FROM sites => old weir / marsh

== two curators answer a tangle differently
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ours: DELETE FROM sites WHERE id = 1
ours: INSERT INTO sites VALUES (1, 'ford', 0)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'theirs'
theirs merges ben: UPDATE trail_conflicts SET take = 'ours'
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name FROM sites => ford / marsh

== two curators differ about a row that they know by different keys
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ben: UPDATE sites SET name = 'old weir' WHERE id = 1
ana: UPDATE sites SET id = 3 WHERE id = 1
cy marks ana:
cy: UPDATE sites SET n = n + 1 WHERE id = 3
ana: DELETE FROM sites WHERE id = 3
ours marks ana:
theirs marks ana:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
conflicts: delete,sites,[3],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT name FROM sites => marsh

== a new child of a deleted row whose own parent has moved
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0), (2, 'marsh', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
main: INSERT INTO samples VALUES ('S1', 1); CREATE TABLE jars (id INTEGER PRIMARY KEY, sample TEXT REFERENCES samples)
ours: DELETE FROM samples; UPDATE sites SET id = 3 WHERE id = 1
theirs: INSERT INTO jars VALUES (9, 'S1')
conflicts: tangle,samples,["S1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT label, site FROM samples JOIN jars ON sample = label => S1,3

== two decisions about a dropped column clash in that column alone
main: CREATE TABLE finds (species TEXT PRIMARY KEY, note TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 12), ('snail', NULL, 1)
ben: UPDATE finds SET note = 'ben' WHERE species = 'mayfly'
cy: UPDATE finds SET note = 'cy' WHERE species = 'snail'
ours: ALTER TABLE finds DROP COLUMN note
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
ours: INSERT INTO finds VALUES ('midge', 40)
conflicts: schema,finds,-,note
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT species, seen, note FROM finds => mayfly,12,- / midge,40,- / snail,1,cy

== two decisions about a table's name leave its rows alone
main: CREATE TABLE finds (species TEXT PRIMARY KEY)
ben: ALTER TABLE finds RENAME TO catch
cy: ALTER TABLE finds RENAME TO haul
ours: ALTER TABLE finds RENAME TO seen
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
ours: INSERT INTO seen VALUES ('midge')
conflicts: schema,{seen|haul},-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM haul => midge

== two decisions about a constraint leave the rows alone
main: CREATE TABLE finds (species TEXT PRIMARY KEY, seen INT)
ben: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 70)
cy: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 90)
ours: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 50)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
ours: INSERT INTO finds VALUES ('midge', 40)
conflicts: schema,finds,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
do: INSERT INTO finds VALUES ('snail', 80)
refuse: INSERT INTO finds VALUES ('leech', 95)
want: SELECT * FROM finds => midge,40 / snail,80

== a table that clashes whole says how many rows each side has
main: CREATE TABLE finds (species TEXT, seen INT, PRIMARY KEY (species)); INSERT INTO finds VALUES ('mayfly', 12)
ours: ALTER TABLE finds DROP PRIMARY KEY
theirs: INSERT INTO finds VALUES ('midge', 40)
conflicts: schema,finds,-,-
want: SELECT substr({theirs}, instr({theirs}, '--')) FROM trail_conflicts => -- with its own rows (2) in place of all others

== two decisions about a constraint leave other constraints alone
main: CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT)
ben: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 70)
cy: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 90)
ours: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 50)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
ours: CREATE UNIQUE INDEX rings ON finds (ring)
theirs: ALTER TABLE finds ADD CHECK (seen > 0)
conflicts: schema,finds,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
do: INSERT INTO finds VALUES ('snail', 'a', 80)
refuse: INSERT INTO finds VALUES ('leech', 'a', 1)
refuse: INSERT INTO finds VALUES ('leech', 'b', 0)
refuse: INSERT INTO finds VALUES ('leech', 'b', 95)

== so they do if one side has dropped that constraint since
main: CREATE TABLE finds (species TEXT PRIMARY KEY, ring TEXT, seen INT)
ben: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 70)
cy: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 90)
ours: ALTER TABLE finds ADD CONSTRAINT few CHECK (seen < 50)
theirs marks ours:
ours merges ben: UPDATE trail_conflicts SET take = 'ours'
theirs merges cy: UPDATE trail_conflicts SET take = 'theirs'
ours: CREATE UNIQUE INDEX rings ON finds (ring)
theirs: ALTER TABLE finds DROP CONSTRAINT few
conflicts: schema,finds,-,-
want: SELECT {ours}, {theirs} FROM trail_conflicts => CONSTRAINT few CHECK (seen < 50),-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
do: INSERT INTO finds VALUES ('snail', 'a', 95)
refuse: INSERT INTO finds VALUES ('leech', 'a', 1)

== a constraint that one answer keeps and another drops is asked about, whichever rows they met
main: CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT, age INT); INSERT INTO birds VALUES (1, 'a', 1), (2, 'b', 2)
ana: ALTER TABLE birds ADD CONSTRAINT young CHECK (age < 10)
ours: UPDATE birds SET age = 20 WHERE id = 1
theirs: UPDATE birds SET age = 30 WHERE id = 2
ours merges ana: UPDATE trail_conflicts SET take = 'ours'
theirs merges ana: UPDATE birds SET age = 3 WHERE id = 2
ours: UPDATE birds SET age = 4 WHERE id = 1
conflicts: schema,birds,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
refuse: INSERT INTO birds VALUES (3, 'c', 40)

== so is a NOT NULL
main: CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'a'), (2, 'b')
ana: ALTER TABLE birds ALTER COLUMN ring SET NOT NULL
ours: UPDATE birds SET ring = NULL WHERE id = 1
theirs: UPDATE birds SET ring = NULL WHERE id = 2
ours merges ana: UPDATE trail_conflicts SET take = 'ours'
theirs merges ana: UPDATE trail_conflicts SET take = 'theirs'
ours: UPDATE birds SET ring = 'z' WHERE id = 1
conflicts: schema,birds,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
refuse: INSERT INTO birds VALUES (3, NULL)
