== a rebuild that renames the original first is still one table
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t RENAME TO old; CREATE TABLE t (plot TEXT PRIMARY KEY, n INT NOT NULL); INSERT INTO t SELECT * FROM old; DROP TABLE old
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'; INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,11 / p2,20 / p3,30

== a rename that knew only one of two columns of a name
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
theirs: ALTER TABLE t ADD temp INT; UPDATE t SET temp = 11 WHERE plot = 'p1'
ours: ALTER TABLE t ADD temp INT; UPDATE t SET temp = 25 WHERE plot = 'p2'
ours merges theirs:
theirs: ALTER TABLE t RENAME temp TO water
conflicts: schema,t,-,{temp|water}

== a rename that knew only one of two tables of a name
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
theirs: CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO u VALUES (1)
ours: CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO u VALUES (2)
ours merges theirs:
theirs: ALTER TABLE u RENAME TO v
conflicts: schema,{u|v},-,-

== a rename that knew both columns
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ana: ALTER TABLE t ADD temp INT
ours: ALTER TABLE t ADD temp INT; UPDATE t SET temp = 25 WHERE plot = 'p2'
ours merges ana:
theirs marks ours:
theirs: ALTER TABLE t RENAME temp TO water
ours: UPDATE t SET temp = 11 WHERE plot = 'p1'
conflicts:
want: SELECT water FROM t => 11 / 25

== a value is emptied while its column moves to a new table
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE u (plot TEXT PRIMARY KEY, m INT); INSERT INTO u SELECT * FROM t; ALTER TABLE t DROP n
theirs: UPDATE t SET n = NULL WHERE plot = 'p1'
conflicts: schema,t,-,n

== a value is emptied while an UPDATE moves its column to an older table
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20); CREATE TABLE u (plot TEXT PRIMARY KEY); INSERT INTO u VALUES ('p1')
ours: ALTER TABLE u ADD m INT; UPDATE u SET m = (SELECT n FROM t WHERE t.plot = u.plot); ALTER TABLE t DROP n
theirs: UPDATE t SET n = NULL WHERE plot = 'p1'
conflicts: schema,t,-,n

== a row is deleted while it moves to an archive
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a (year INT, plot TEXT, n INT, PRIMARY KEY (year, plot)); INSERT INTO a SELECT 2025, * FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p1'; INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => 2025,p2,20
want: SELECT * FROM t => p3,30

== an archived row has been edited, and its key has been used again
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20); CREATE TABLE a (code TEXT PRIMARY KEY, total INT)
ours: UPDATE t SET n = n + 1
ours: INSERT INTO a SELECT * FROM t; DELETE FROM t
ours: INSERT INTO t VALUES ('p2', 70)
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM a => p1,11 / p2,21

== one of two equal rows is deleted while both move to an archive
main: CREATE TABLE t (plot TEXT, n INT); INSERT INTO t VALUES ('p1', 10), ('p1', 10), ('p2', 20)
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p2'
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p1,10 / p1,10

== an archive makes up its own keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, plot TEXT, n INT); INSERT INTO t VALUES (1, 'p1', 10), (2, 'p2', 20)
ours: CREATE TABLE a (id INTEGER PRIMARY KEY, plot TEXT, n INT); INSERT INTO a (plot, n) SELECT plot, n FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT plot FROM a => p2

== both sides archive one row
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20); CREATE TABLE a (plot TEXT PRIMARY KEY, n INT)
ours: INSERT INTO a (plot) SELECT plot FROM t; DELETE FROM t
theirs: INSERT INTO a (plot) SELECT plot FROM t WHERE n = 10; DELETE FROM t WHERE n = 10
conflicts:
want: SELECT plot FROM a => p1 / p2

== both sides delete a row that the archive lacks
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a AS SELECT * FROM t WHERE n = 20; DELETE FROM t
theirs: DELETE FROM t WHERE n = 10
conflicts:
want: SELECT * FROM a => p2,20

== a parent is deleted with its children while they move to archives
main: CREATE TABLE t (plot TEXT PRIMARY KEY); CREATE TABLE c (jar TEXT PRIMARY KEY, plot TEXT REFERENCES t ON DELETE CASCADE);
  INSERT INTO t VALUES ('p1'), ('p2'); INSERT INTO c VALUES ('j1', 'p1'), ('j2', 'p2')
ours: CREATE TABLE ta (plot TEXT PRIMARY KEY); CREATE TABLE ca (jar TEXT PRIMARY KEY, plot TEXT REFERENCES ta);
  INSERT INTO ta SELECT * FROM t; INSERT INTO ca SELECT * FROM c; DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,c,["j1"],- / tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM ca => j2,p2
want: SELECT * FROM ta => p2

== an archived row has gained a child
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a (plot TEXT PRIMARY KEY, n INT); INSERT INTO a SELECT * FROM t; DELETE FROM t
ours: CREATE TABLE c (jar TEXT PRIMARY KEY, plot TEXT REFERENCES a); INSERT INTO c VALUES ('j1', 'p1')
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: {|foreign_key,c,["j1"],plot / }tangle,t,["p1"],-

== a type that comes back gives every side's rows their spellings
main: CREATE TABLE t (id TEXT PRIMARY KEY, ring TEXT); INSERT INTO t VALUES ('b1', '001'), ('b2', '002'), ('b4', '004'), ('b5', '005')
ours: INSERT INTO t VALUES ('b3', '003'); UPDATE t SET ring = '02' WHERE id = 'b2'; UPDATE t SET ring = '009' WHERE id = 'b4'
ours: ALTER TABLE t ALTER ring TYPE INTEGER
ours: UPDATE t SET id = 'b6' WHERE id = 'b3'
theirs: UPDATE t SET ring = '001a' WHERE id = 'b1'
conflicts: schema,t,["b1"],ring
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT ring FROM t => 001a / 02 / 009 / 005 / 003

== a value is emptied while the table is archived and reset
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a AS SELECT * FROM t; UPDATE t SET n = NULL
theirs: UPDATE t SET n = NULL WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p1,- / p2,20
want: SELECT * FROM t => p1,- / p2,-

== both sides make one correction before it is archived
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: UPDATE t SET n = 11 WHERE plot = 'p1'; CREATE TABLE a AS SELECT * FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts:
want: SELECT * FROM a => p1,11 / p2,20

== a row is deleted while its value moves to a table that doesn't refer to it
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a AS SELECT * FROM t; ALTER TABLE t DROP n
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: schema,t,-,n

== a row is corrected while it moves to an archive
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('p1', 10), ('p2', 20), ('p3', 30)
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
theirs: UPDATE t SET n = n + 1 WHERE plot = 'p1'; UPDATE t SET plot = 'p4' WHERE plot = 'p2'
conflicts: tangle,t,["p1"],- / tangle,t,["p2"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p3,30
want: SELECT * FROM t => p1,11 / p4,20

== a row that comes back from an archive has all that was written in it, and its children
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('p1', 10);
  CREATE TABLE c (jar TEXT PRIMARY KEY, plot TEXT REFERENCES t ON DELETE CASCADE); INSERT INTO c VALUES ('j1', 'p1')
ours: UPDATE t SET n = n + 5
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
theirs: UPDATE t SET n = n + 1
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => p1,16
want: SELECT * FROM c => j1,p1
want: SELECT count(*) FROM a => 0

== no answer deletes either of two rows that may be the copy
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a (kind TEXT, plot TEXT, n INT, PRIMARY KEY (kind, plot)); INSERT INTO a VALUES ('birds', 'p1', 10);
  INSERT INTO a SELECT 'fish', * FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => birds,p1,10 / fish,p1,10 / fish,p2,20

== no answer deletes a copy that has been written in
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO a (plot, n) SELECT * FROM t; DELETE FROM t
ours: UPDATE a SET note = 'seen'
theirs: DELETE FROM t WHERE plot = 'p1'; UPDATE t SET n = 21
conflicts: tangle,t,["p1"],- / delete,t,["p2"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p1,10,seen / p2,20,seen
want: SELECT * FROM t => p2,21

== a row that is kept stays in an earlier backup
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a AS SELECT * FROM t
ours: DELETE FROM t WHERE plot = 'p1'; UPDATE t SET n = 21
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'; UPDATE t SET n = 21 WHERE plot = 'p2'
conflicts: delete,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a ORDER BY plot => p1,10 / p2,20
want: SELECT * FROM t => p1,11 / p2,21

== a new season that is copied first, and then set to zero
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE c (plot TEXT PRIMARY KEY, n INT); INSERT INTO c SELECT * FROM t; ALTER TABLE t RENAME TO t_2025;
  ALTER TABLE c RENAME TO t; UPDATE t SET n = 0
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: schema,t,-,- / cell,t,["p1"],n
do: UPDATE t_2025 SET n = 11 WHERE plot = 'p1'; UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t_2025 => p1,11 / p2,20
want: SELECT * FROM t => p1,0 / p2,0

== either answer beside a rebuild's backup keeps both sides' work
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t RENAME TO old; CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER NOT NULL); INSERT INTO t SELECT * FROM old
ours: UPDATE t SET n = n + 5
theirs: UPDATE t SET n = n + 1 WHERE plot = 'p1'; INSERT INTO t VALUES ('p3', 30)
conflicts: schema,t,-,-
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => p1,16 / p2,25 / p3,30
want: SELECT * FROM old => p1,10 / p2,20

== a backup that both sides know of is no rival in a later rebuild
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10)
main: ALTER TABLE t RENAME TO old; CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t SELECT * FROM old
ours: CREATE TABLE c (plot TEXT PRIMARY KEY, n INT NOT NULL); INSERT INTO c SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,10 / p3,30

== a row is corrected while it moves to an archive in two commits
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20), ('p3', 30)
ours: CREATE TABLE a AS SELECT * FROM t WHERE n < 30
ours: DELETE FROM t WHERE n < 30
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p2,20
want: SELECT * FROM t => p1,11 / p3,30

== rows that get other keys on their way to an archive are asked about, and stay there
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 10), ('p3', 30)
ours: CREATE TABLE a (plot TEXT PRIMARY KEY, n INT); INSERT INTO a SELECT '2025-' || plot, n FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE n = 10
conflicts: tangle,t,["p1"],- / tangle,t,["p2"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => 2025-p1,10 / 2025-p2,10 / 2025-p3,30

== both sides delete a row before one makes a backup
main: CREATE TABLE t (plot TEXT, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 10), ('p3', 10)
ours: DELETE FROM t WHERE plot = 'p1'; CREATE TABLE a AS SELECT * FROM t
ours: UPDATE t SET n = 11 WHERE plot = 'p2'
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts:
want: SELECT * FROM a => p2,10 / p3,10

== no answer deletes a copy with a note under it
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE a (plot TEXT PRIMARY KEY, n INT); INSERT INTO a SELECT * FROM t; DELETE FROM t;
  CREATE TABLE c (note TEXT PRIMARY KEY, plot TEXT REFERENCES a ON DELETE SET NULL); INSERT INTO c VALUES ('wet', 'p1')
theirs: DELETE FROM t
conflicts: tangle,t,["p1"],- / tangle,t,["p2"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM a => p1,10
want: SELECT * FROM c => wet,p1

== both sides delete a row whose copy is gone too
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 10)
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
ours: DELETE FROM a WHERE plot = 'p1'
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts:
want: SELECT * FROM a => p2,10

== a kept parent gets each child once, though it went between the two steps of a refill
main: CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO s VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE c (id INTEGER PRIMARY KEY, site INT REFERENCES s ON DELETE CASCADE, name TEXT); INSERT INTO c VALUES (1, 1, 'kick'), (2, 2, 'net')
ours: INSERT INTO c SELECT id + 10, site, name FROM c
ours: DELETE FROM s WHERE id = 1
ours: DELETE FROM c WHERE id < 10
theirs: UPDATE s SET name = 'dam' WHERE id = 1
conflicts: schema,c,-,- / schema,s,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name FROM c ORDER BY 1 => kick / net

== a kept row leaves the archive, and stays in an earlier backup
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t
ours: CREATE TABLE b AS SELECT * FROM t; DELETE FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 10 / 20
want: SELECT n FROM b ORDER BY n => 20
want: SELECT n FROM t ORDER BY n => 11

== the same, whichever table comes first
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE b AS SELECT * FROM t
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM b ORDER BY n => 10 / 20
want: SELECT n FROM a ORDER BY n => 20

== a kept row stays in a backup though its archived copy was written in
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE b AS SELECT * FROM t
ours: CREATE TABLE a AS SELECT * FROM t; DELETE FROM t
ours: UPDATE a SET note = 'z'
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: delete,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM b ORDER BY n => 10 / 20
want: SELECT n FROM a ORDER BY n => 10 / 20

== a kept row stays in two tables of which either may be the archive
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t
ours: CREATE TABLE b AS SELECT * FROM t
ours: DELETE FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 10 / 20
want: SELECT n FROM b ORDER BY n => 10 / 20
want: SELECT n FROM t ORDER BY n => 11

== a kept row leaves an archive that was made with totals
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT note, sum(n) AS n FROM t GROUP BY note; CREATE TABLE b AS SELECT * FROM t; DELETE FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 10 / 20
want: SELECT n FROM b ORDER BY n => 20

== a deleted row leaves every table that has its exact copy
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t
ours: CREATE TABLE b AS SELECT * FROM t; DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 20
want: SELECT n FROM b ORDER BY n => 20

== an emptied value is emptied in two archives
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t; CREATE TABLE b AS SELECT * FROM t; UPDATE t SET n = NULL
theirs: UPDATE t SET n = NULL WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => - / 20
want: SELECT n FROM b ORDER BY n => - / 20

== a copy in a child table is asked about though it was written in
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y');
  CREATE TABLE a (plot TEXT PRIMARY KEY, n INT, note TEXT, heir TEXT REFERENCES t)
ours: INSERT INTO a SELECT *, 'p2' FROM t WHERE plot = 'p1'; DELETE FROM t WHERE plot = 'p1'
ours: UPDATE a SET n = 12
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 12

== a numbered copy in a child table is asked about though it was written in
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20);
  CREATE TABLE a (id INTEGER PRIMARY KEY, n INT, site INT REFERENCES t)
ours: INSERT INTO a SELECT *, 2 FROM t WHERE id = 1; DELETE FROM t WHERE id = 1
ours: UPDATE a SET n = 12
theirs: DELETE FROM t WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 12

== a kept row leaves a child table to which it moved in two commits
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y');
  CREATE TABLE a (plot TEXT PRIMARY KEY, n INT, note TEXT, heir TEXT REFERENCES t)
ours: INSERT INTO a SELECT *, 'p2' FROM t WHERE plot = 'p1'
ours: DELETE FROM t WHERE plot = 'p1'
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n =>
want: SELECT n FROM t ORDER BY n => 11 / 20

== no answer deletes a child that may have a parent's number and values by chance
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20);
  CREATE TABLE a (id INTEGER PRIMARY KEY, n INT, site INT REFERENCES t)
ours: INSERT INTO a SELECT 1, 10, id FROM t WHERE n = 20
ours: DELETE FROM t WHERE id = 1
theirs: UPDATE t SET n = 11 WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 10
want: SELECT n FROM t ORDER BY n => 11 / 20

== a child that has only a deleted parent's number is no copy
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20);
  CREATE TABLE a (id INTEGER PRIMARY KEY, n INT, site INT REFERENCES t)
ours: INSERT INTO a SELECT 1, 5, id FROM t WHERE n = 20; DELETE FROM t WHERE id = 1
theirs: DELETE FROM t WHERE id = 1
conflicts:
want: SELECT n FROM a ORDER BY n => 5

== a narrower archive of two tables gets some of their rows in two commits
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y');
  CREATE TABLE u (plot TEXT PRIMARY KEY, n INT); INSERT INTO u VALUES ('p1', 5)
ours: CREATE TABLE a AS SELECT 't' || plot AS plot, n FROM t WHERE n = 10 UNION ALL SELECT 'u' || plot, n FROM u
ours: DELETE FROM t WHERE plot = 'p1'; DROP TABLE u
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 5 / 10

== a narrower archive gets a row that was never committed
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: INSERT INTO t VALUES ('p3', 5, 'z'); CREATE TABLE a AS SELECT 't' || plot AS plot, n FROM t WHERE n < 20; DELETE FROM t WHERE n < 20
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 5 / 10

== a narrower archive has two rows for each of an emptied table
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT 'a' || plot AS plot, n FROM t UNION ALL SELECT 'b' || plot, 0 FROM t
ours: DELETE FROM t
theirs: DELETE FROM t WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 0 / 0 / 10 / 20

== a kept row stays in a backup whose commit only edited it
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t; UPDATE t SET note = 'z'
ours: DELETE FROM t WHERE plot = 'p1'
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: delete,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM a ORDER BY n => 10 / 20

== a kept row stays in a full backup that was made with its deletion, and in the earlier archive
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES ('p1', 10, 'x'), ('p2', 20, 'y')
ours: CREATE TABLE a AS SELECT * FROM t WHERE plot = 'p1'
ours: CREATE TABLE b AS SELECT * FROM t; DELETE FROM t WHERE plot = 'p1'
ours: DELETE FROM t
theirs: UPDATE t SET n = 11 WHERE plot = 'p1'
conflicts: tangle,t,["p1"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT n FROM t => 11
want: SELECT n FROM a => 10
want: SELECT n FROM b ORDER BY n => 10 / 20

== a child that was made after a parent's deletion has its name by chance
main: CREATE TABLE t (code TEXT PRIMARY KEY, name TEXT); INSERT INTO t VALUES ('A', 'weir'), ('B', 'ford');
  CREATE TABLE a (site TEXT REFERENCES t, code TEXT, name TEXT, PRIMARY KEY (site, code))
ours: DELETE FROM t WHERE code = 'A'
ours: INSERT INTO a SELECT code, 'A', 'first plot' FROM t
theirs: DELETE FROM t WHERE code = 'A'
conflicts:
want: SELECT * FROM a => B,A,first plot

== a parent that becomes another's child is asked about, though it changed on the way
main: CREATE TABLE t (code TEXT PRIMARY KEY, name TEXT); INSERT INTO t VALUES ('A', 'weir'), ('B', 'ford');
  CREATE TABLE a (site TEXT REFERENCES t, code TEXT, name TEXT, PRIMARY KEY (site, code))
ours: INSERT INTO a SELECT 'B', code, 'old ' || name FROM t WHERE code = 'A'
ours: DELETE FROM t WHERE code = 'A'
theirs: DELETE FROM t WHERE code = 'A'
conflicts: tangle,t,["A"],-
