== two moves of one row clash, whatever else changed
main: CREATE TABLE t (s TEXT, sp TEXT, n COUNTER, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S', 'unknown', 10)
ours: UPDATE t SET sp = 'mayfly', n = n + 1
ours: UPDATE t SET s = 'T'
theirs: UPDATE t SET sp = 'stonefly', n = n + 2
conflicts: delete,t,["S","unknown"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => T,mayfly,11

== the same move on both sides merges its cells
main: CREATE TABLE t (sp TEXT PRIMARY KEY, n COUNTER, a INT, b INT); INSERT INTO t VALUES ('unknown', 10, 0, 0)
ours: UPDATE t SET sp = 'mayfly', a = 1
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET sp = 'x'
theirs: UPDATE t SET sp = 'mayfly', b = 2
theirs: UPDATE t SET n = n + 2
conflicts:
want: SELECT * FROM t => mayfly,13,1,2

== a move that was taken back doesn't fight an edit
main: CREATE TABLE t (sp TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 1)
ours: UPDATE t SET sp = 'b'
ours: UPDATE t SET sp = 'a'
theirs: UPDATE t SET n = 2
conflicts:
want: SELECT * FROM t => a,2

== an edit doesn't land in the row that took its key
main: CREATE TABLE t (k TEXT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES ('x', 1, 0), ('y', 1, 0)
ours: UPDATE t SET k = '?' WHERE k = 'x'; UPDATE t SET k = 'x' WHERE k = 'y'; UPDATE t SET k = 'y', a = 2 WHERE k = '?'
theirs: UPDATE t SET b = 5 WHERE k = 'x'
conflicts: tangle,t,["x"],-
want: SELECT {ours}, {theirs} FROM trail_conflicts => {"t":[{"k":"y","a":2,"b":0},{"k":"x","a":1,"b":0}]},{"t":[{"k":"x","a":1,"b":5},{"k":"y","a":1,"b":0}]}
refuse: UPDATE trail_conflicts SET value = NULL
refuse: UPDATE trail_conflicts SET take = 'both'
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => x,1,5 / y,1,0

== two rows that are moved to one key don't become one unseen
main: CREATE TABLE t (sp TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 4), ('b', 4)
ours: UPDATE t SET sp = 'fly' WHERE sp = 'a'
theirs: UPDATE t SET sp = 'fly' WHERE sp = 'b'
conflicts: tangle,t,["a"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => a,4 / fly,4

== a move and the same correction typed in again
main: CREATE TABLE t (sp TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 4)
ours: UPDATE t SET sp = 'fly'
theirs: DELETE FROM t; INSERT INTO t VALUES ('fly', 4)
conflicts: tangle,t,["a"],-
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => fly,4

== a move and another correction typed in again
main: CREATE TABLE t (sp TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 4)
ours: UPDATE t SET sp = 'fly'
theirs: DELETE FROM t; INSERT INTO t VALUES ('gnat', 4)
conflicts: delete,t,["a"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => fly,4

== rows that were only taken for one can both be kept
main: CREATE TABLE t (year INT, plot INT, n INT, PRIMARY KEY (year, plot)); INSERT INTO t VALUES (2022, 1, 1)
ours: DELETE FROM t; INSERT INTO t VALUES (2023, 1, 1)
theirs: DELETE FROM t; INSERT INTO t VALUES (2022, 9, 1)
conflicts: delete,t,[2022,1],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT * FROM t => 2022,9,1 / 2023,1,1
want: SELECT take FROM trail_resolutions => both

== a row that comes in another commit than the delete is another row
main: CREATE TABLE t (year INT, plot INT, n INT, PRIMARY KEY (year, plot)); INSERT INTO t VALUES (2022, 1, 1)
ours: DELETE FROM t
ours: INSERT INTO t VALUES (2023, 1, 1)
theirs: DELETE FROM t
theirs: INSERT INTO t VALUES (2022, 9, 1)
conflicts:
want: SELECT * FROM t => 2022,9,1 / 2023,1,1

== two corrections that were typed in again, with other counts
main: CREATE TABLE t (s TEXT, sp TEXT, n INT, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S', 'unknown', 10)
ours: DELETE FROM t; INSERT INTO t VALUES ('S', 'mayfly', 11)
theirs: DELETE FROM t; INSERT INTO t VALUES ('S', 'stonefly', 12)
conflicts: delete,t,["S","unknown"],-

== both is no answer to a delete against an edit
main: CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)
ours: DELETE FROM t
theirs: UPDATE t SET n = 2
conflicts: delete,t,[1],-
refuse: UPDATE trail_conflicts SET take = 'both'

== one side deletes a duplicate, and the other replaces it with its twin
main: CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 7), (2, 7)
ours: UPDATE OR REPLACE t SET k = 2 WHERE k = 1
theirs: DELETE FROM t WHERE k = 2
conflicts:
want: SELECT * FROM t => 2,7

== each side removes another of two equal rows without a key
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 7), ('x', 7)
ours: DELETE FROM t LIMIT 1
theirs: DELETE FROM t LIMIT 1 OFFSET 1
conflicts: delete,t,*,-
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => x,7

== a duplicate is removed by a rebuild and by a delete
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 7), ('x', 7)
ours: CREATE TABLE u AS SELECT DISTINCT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: DELETE FROM t LIMIT 1
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => x,7

== both sides remove a duplicate by typing one copy in again
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 7), ('x', 7)
ours: DELETE FROM t; INSERT INTO t VALUES ('x', 7)
theirs: DELETE FROM t; INSERT INTO t VALUES ('x', 7)
conflicts: delete,t,*,-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => x,7

== new children and grandchildren follow a chain of moves
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('old');
  CREATE TABLE c (plot INT, code TEXT REFERENCES p ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code)); INSERT INTO c VALUES (1, 'old', 3);
  CREATE TABLE b (plot INT, code TEXT, mm INT, FOREIGN KEY (plot, code) REFERENCES c ON UPDATE CASCADE)
ours: UPDATE p SET code = 'mid'
ours: UPDATE p SET code = 'new'; INSERT INTO p VALUES ('old')
theirs: INSERT INTO c VALUES (2, 'old', 40); INSERT INTO b VALUES (1, 'old', 5), (2, 'old', 6)
conflicts:
want: SELECT * FROM c => 1,new,3 / 2,new,40
want: SELECT * FROM b => 1,new,5 / 2,new,6

== new children follow two parents that swap their codes
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a'), ('b');
  CREATE TABLE c (plot INT, code TEXT REFERENCES p ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code)); INSERT INTO c VALUES (1, 'a', 3)
ours: UPDATE p SET code = '?' WHERE code = 'a'; UPDATE p SET code = 'a' WHERE code = 'b'; UPDATE p SET code = 'b' WHERE code = '?'
theirs: INSERT INTO c VALUES (1, 'b', 4), (2, 'a', 5), (2, 'b', 6)
conflicts:
want: SELECT * FROM c => 1,a,4 / 1,b,3 / 2,a,6 / 2,b,5

== new children follow a unique code, into a new table too
main: CREATE TABLE p (id INT PRIMARY KEY, code TEXT UNIQUE); INSERT INTO p VALUES (1, 'old');
  CREATE TABLE c (plot INT PRIMARY KEY, code TEXT REFERENCES p (code) ON UPDATE CASCADE)
ours: UPDATE p SET code = 'new'
theirs: INSERT INTO c VALUES (1, 'old'); CREATE TABLE d (code TEXT REFERENCES p (code) ON UPDATE CASCADE); INSERT INTO d VALUES ('old')
conflicts:
want: SELECT c.code, d.code FROM c, d => new,new

== a new child follows a parent in its own table
main: CREATE TABLE t (code TEXT PRIMARY KEY, up TEXT REFERENCES t ON UPDATE CASCADE); INSERT INTO t VALUES ('genus', NULL)
ours: UPDATE t SET code = 'Genus'
theirs: INSERT INTO t VALUES ('sp', 'genus')
conflicts:
want: SELECT * FROM t => Genus,- / sp,Genus

== without a cascade a new child clashes with its parent's move
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('old'); CREATE TABLE c (k INT PRIMARY KEY, code TEXT REFERENCES p)
ours: UPDATE p SET code = 'new'
theirs: INSERT INTO c VALUES (1, 'old')
conflicts: tangle,p,["old"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM p, c => old,1,old

== children stay with a parent whose move is turned down
main: CREATE TABLE p (code TEXT PRIMARY KEY, name TEXT); INSERT INTO p VALUES ('old', 'x');
  CREATE TABLE q (plot INT, code TEXT REFERENCES p ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code)); INSERT INTO q VALUES (1, 'old', 3), (2, 'old', 4)
ours: UPDATE p SET code = 'new'; INSERT INTO q VALUES (8, 'new', 8)
theirs: UPDATE p SET name = 'y'; INSERT INTO q VALUES (9, 'old', 9); UPDATE q SET n = 5 WHERE plot = 2
conflicts: delete,p,["old"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM q => 1,old,3 / 2,old,5 / 8,old,8 / 9,old,9

== a recount follows a recode
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('old');
  CREATE TABLE c (plot INT, code TEXT REFERENCES p ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code)); INSERT INTO c VALUES (1, 'old', 3)
ours: UPDATE p SET code = 'new'
theirs: UPDATE c SET n = 4; INSERT INTO c VALUES (2, 'old', 3)
conflicts:
want: SELECT * FROM c => 1,new,4 / 2,new,3

== what ADD COLUMN put in a row fights neither a delete nor a move
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3), (4)
ours: ALTER TABLE t ADD a INT DEFAULT 5; ALTER TABLE t ADD b INT;
  ALTER TABLE t ADD u UUID NOT NULL DEFAULT (uuid()); ALTER TABLE t ADD at TIMESTAMP DEFAULT CURRENT_TIMESTAMP;
  UPDATE t SET u = uuid() WHERE id = 2; UPDATE t SET a = 1 WHERE id = 3
theirs: DELETE FROM t WHERE id < 4; UPDATE t SET id = 9
conflicts: delete,t,[2],- / delete,t,[3],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id, a, b, length(u), at > '2020' FROM t => 9,5,-,36,1

== both sides insert one key, and one of them then corrects it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES (107, 4)
ours: UPDATE t SET id = 3
theirs: INSERT INTO t VALUES (107, 4)
conflicts: tangle,t,[3],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 3,4

== edits clash with a rebuild that renames the table
main: CREATE TABLE fish (id INTEGER PRIMARY KEY, mass INT); INSERT INTO fish VALUES (1, 9999), (2, 20), (3, 30)
ours: CREATE TABLE catches (mass_g INT, no INTEGER PRIMARY KEY); INSERT INTO catches SELECT mass, id FROM fish; DROP TABLE fish
theirs: UPDATE fish SET mass = NULL WHERE id = 1; DELETE FROM fish WHERE id = 2; INSERT INTO fish VALUES (4, 40)
conflicts: schema,catches,-,- / schema,fish,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM fish => 1,- / 3,30 / 4,40

== edits clash with the rebuilt table, and not with the old one that was kept
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 1)
ours: ALTER TABLE t RENAME TO kept; CREATE TABLE t (a TEXT NOT NULL, m INT); INSERT INTO t SELECT * FROM kept
theirs: UPDATE t SET n = 2
conflicts: schema,t,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT a, n FROM t => x,2
want: SELECT * FROM kept => x,1

== a rebuild over several commits
main: CREATE TABLE t (a TEXT, n INT); INSERT INTO t VALUES ('x', 1), ('y', 2)
ours: CREATE TABLE u AS SELECT upper(a) AS a, n AS m FROM t
ours: DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: UPDATE t SET n = NULL WHERE a = 'x'
conflicts: schema,t,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t ORDER BY a => X,1 / Y,2

== a rebuild that gives a row another key, against its deletion
main: CREATE TABLE t (code TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 1)
ours: CREATE TABLE u (code TEXT PRIMARY KEY, n INT); INSERT INTO u SELECT upper(code), n * 10 FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: DELETE FROM t
conflicts: tangle,t,["a"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT count(*) FROM t => 0

== the same rebuild without a key, in another order
main: CREATE TABLE t (depth INT, gear TEXT); INSERT INTO t VALUES (1, 'net'), (2, 'trap')
ours: CREATE TABLE u AS SELECT depth * 100 AS depth, upper(gear) AS gear FROM t ORDER BY 1 DESC; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: CREATE TABLE u AS SELECT depth * 100 AS depth, upper(gear) AS gear FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t ORDER BY depth => 100,NET / 200,TRAP

== a rebuild whose rows can't be traced is one conflict
main: CREATE TABLE t (depth INT, gear TEXT); INSERT INTO t VALUES (1, 'net'), (2, 'trap')
ours: CREATE TABLE u AS SELECT DISTINCT depth * 100 AS depth, upper(gear) AS gear FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: UPDATE t SET gear = 'line' WHERE depth = 1
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t ORDER BY depth => 1,line / 2,trap

== a removed value doesn't come back in a column that was computed from its own
main: CREATE TABLE t (id INTEGER PRIMARY KEY, mass INT); INSERT INTO t VALUES (1, 9999)
ours: ALTER TABLE t ADD mg INT; UPDATE t SET mg = mass * 1000; ALTER TABLE t DROP mass
theirs: UPDATE t SET mass = NULL
conflicts: schema,t,-,mass

== a deleted row doesn't come back in a table that was split
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 1, 1)
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, a INT); INSERT INTO u SELECT id, a FROM t;
  CREATE TABLE v (id INTEGER PRIMARY KEY, b INT); INSERT INTO v SELECT id, b FROM t; DROP TABLE t
theirs: DELETE FROM t
conflicts: schema,t,-,- / schema,u,-,- / schema,v,-,-

== rows that two sides copy into a shared table stay two
main: CREATE TABLE form (a TEXT); INSERT INTO form VALUES ('x'); CREATE TABLE t AS SELECT * FROM form WHERE false
ours: INSERT INTO t SELECT * FROM form
theirs: INSERT INTO t SELECT * FROM form
conflicts:
want: SELECT count(*) FROM t => 2

== backlogs from before a recode, all at once
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('old');
  CREATE TABLE c (plot INT, code TEXT REFERENCES p ON UPDATE CASCADE, n INT, PRIMARY KEY (plot, code)); INSERT INTO c VALUES (1, 'old', 3)
ours: INSERT INTO c VALUES (2, 'old', 4)
ana: UPDATE c SET n = 5; INSERT INTO c VALUES (3, 'old', 6)
ben: UPDATE p SET code = 'new'
caz: UPDATE c SET plot = 7; INSERT INTO c VALUES (4, 'old', 8)
conflicts of ana ben caz: delete,c,[1,"old"],-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM c => 1,new,5 / 2,new,4 / 3,new,6 / 4,new,8

== both rows are kept in a review of several branches
main: CREATE TABLE t (year INT, plot INT, n INT, PRIMARY KEY (year, plot)); INSERT INTO t VALUES (2022, 1, 1)
ours: DELETE FROM t; INSERT INTO t VALUES (2023, 1, 1)
ana: DELETE FROM t; INSERT INTO t VALUES (2022, 9, 1)
ben: INSERT INTO t VALUES (2000, 5, 5)
conflicts of ana ben: delete,t,[2022,1],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT * FROM t => 2000,5,5 / 2022,9,1 / 2023,1,1

== one of many new rows is not taken for a deleted one
main: CREATE TABLE t (plot INT, sp TEXT, n INT, PRIMARY KEY (plot, sp)); INSERT INTO t VALUES (1, 'a', 1)
ours: UPDATE t SET sp = 'b'
theirs: DELETE FROM t; INSERT INTO t VALUES (2, 'a', 1), (3, 'a', 1)
conflicts: delete,t,[1,"a"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,b,1 / 2,a,1 / 3,a,1

== each side removes the other copy of a row that is there twice under made-up keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'heron', 2), (2, 'heron', 2),
  (3, 'egret', 1), (4, 'egret', 1), (5, 'egret', 1), (6, NULL, NULL), (7, NULL, NULL), (8, 'crane', 1), (9, 'crane', 2);
  CREATE TABLE u (id UUID PRIMARY KEY DEFAULT (uuid()), name TEXT); INSERT INTO u (name) VALUES ('heron'), ('heron');
  CREATE TABLE named (code TEXT PRIMARY KEY, n INT); INSERT INTO named VALUES ('a', 1), ('b', 1)
ours: DELETE FROM t WHERE id IN (1, 3, 6, 8); DELETE FROM u WHERE id = (SELECT min(id) FROM u); DELETE FROM named WHERE code = 'a'
theirs: DELETE FROM t WHERE id IN (2, 4, 7, 9); DELETE FROM u WHERE id = (SELECT max(id) FROM u); DELETE FROM named WHERE code = 'b'
conflicts of theirs: delete,t,[1],- / delete,u,*,-
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT id FROM t UNION ALL SELECT name FROM u UNION ALL SELECT code FROM named => 1 / 5 / heron

== each side removes the other copy of a row that was entered under two typed keys
main: CREATE TABLE t (label TEXT PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES ('S1', 'heron', 2), ('S1b', 'heron', 2), ('S2', 'egret', NULL), ('S3', 'egret', NULL)
ours: DELETE FROM t WHERE label IN ('S1', 'S2')
theirs: DELETE FROM t WHERE label IN ('S1b', 'S3')
conflicts: delete,t,["S1"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => S1b,heron,2

== two laptops' removals of a duplicate are asked about in either direction
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'heron'), (2, 'heron')
ours: DELETE FROM t WHERE id = 1
theirs: DELETE FROM t WHERE id = 2
conflicts: delete,t,[1],-
do: UPDATE trail_conflicts SET value = NULL
done:
want: SELECT * FROM t =>

== a duplicate is removed by an earlier source and by a later one
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'heron'), (2, 'heron'), (3, 'egret'), (4, 'egret'), (5, 'x'), (6, 'y')
ours: DELETE FROM t WHERE id = 3
ana: DELETE FROM t WHERE id = 5
ben: UPDATE t SET name = 'wrong' WHERE id = 1
ben: DELETE FROM t WHERE id IN (1, 6)
caz: DELETE FROM t WHERE id = 2
dev: DELETE FROM t WHERE id = 4
conflicts of ana ben caz dev: delete,t,[1],- / delete,t,[3],-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 2,heron / 4,egret

== new children that were born under different keys, and meet at one, are a tangle
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a');
  CREATE TABLE c (code TEXT REFERENCES p ON UPDATE CASCADE, plot INT, n INT, PRIMARY KEY (code, plot))
ours: UPDATE p SET code = 'b'; INSERT INTO c VALUES ('b', 1, 1)
theirs: UPDATE p SET code = 'z'; INSERT INTO c VALUES ('z', 1, 2)
conflicts: tangle,c,["b",1],- / delete,p,["a"],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE table_name = 'p'
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM c => {z|b},1,{2|1}

== an answer finds its row after another has moved it
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a');
  CREATE TABLE c (code TEXT REFERENCES p ON UPDATE CASCADE, plot INT, n INT, PRIMARY KEY (code, plot)); INSERT INTO c VALUES ('a', 1, 0)
ours: UPDATE p SET code = 'b'; UPDATE c SET n = 1
theirs: UPDATE p SET code = 'z'; UPDATE c SET n = 2
conflicts: cell,c,["{b|z}",1],n / delete,p,["a"],-
do: UPDATE trail_conflicts SET take = 'theirs' WHERE table_name = 'p'
do: UPDATE c SET plot = 2
do: UPDATE trail_conflicts_c SET value = 3
done:
want: SELECT * FROM c => {z|b},2,3

== counts in conflict follow species that took each other's codes, onto each other's keys
main: CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT); INSERT INTO species VALUES ('a', 'ant'), ('b', 'bee');
  CREATE TABLE counts (plot INT, code TEXT REFERENCES species ON UPDATE CASCADE, note TEXT, PRIMARY KEY (plot, code));
  INSERT INTO counts VALUES (1, 'a', 'ants'), (1, 'b', 'bees')
ours: UPDATE counts SET note = note || '!'
theirs: UPDATE counts SET plot = 2 WHERE code = 'b'; UPDATE species SET code = 'c' WHERE code = 'a'; UPDATE species SET code = 'a' WHERE code = 'b'
conflicts: delete,counts,[1,"b"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT plot, name, note FROM counts JOIN species USING (code) ORDER BY 2 => 1,ant,ants! / 1,bee,bees!

== two sides bring a deleted row back under different keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 7)
gone: DELETE FROM t
ours: UPDATE t SET id = 2
ours merges gone: UPDATE trail_conflicts SET take = 'ours'
theirs: UPDATE t SET id = 3
theirs merges gone: UPDATE trail_conflicts SET take = 'ours'
conflicts: delete,t,[2],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 2,7

== a row that a swap's conflict keeps is checked against the other side's new constraint
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, note TEXT); INSERT INTO t VALUES (1, 'a', NULL), (2, 'b', NULL)
ours: DELETE FROM t WHERE id = 1
theirs: UPDATE t SET note = 'z'; ALTER TABLE t ALTER COLUMN note SET NOT NULL
theirs: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
conflicts: tangle,t,[1],-{ / not_null,t,[2],note|}

== a dropped table comes back with its rows swapped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'heron', 0), (2, 'egret', 0)
theirs: UPDATE t SET n = n + 5 WHERE name = 'heron'
ana: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: DROP TABLE t
ours merges ana: UPDATE trail_conflicts SET take = 'theirs'
conflicts: tangle,t,[1],-

== rows were swapped and the table dropped, and it comes back as it was
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'heron', 0), (2, 'egret', 0)
theirs: UPDATE t SET n = n + 5 WHERE name = 'heron'
ana: INSERT INTO t VALUES (3, 'tern', 0)
ours: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: DROP TABLE t
ours reverts ours:
ours merges ana:
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,heron,5 / 2,egret,0 / 3,tern,0

== a table is taken whole with its rows swapped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'heron', 0), (2, 'egret', 0)
theirs: UPDATE t SET n = n + 5 WHERE name = 'heron'
ana: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id; INSERT INTO t VALUES (3, 'tern', 0), (4, 'tern', 0)
ours: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (name)
ours merges ana: UPDATE trail_conflicts SET take = 'theirs'
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,heron,5 / 2,egret,0 / 3,tern,0 / 4,tern,0

== a new table is merged in with its rows swapped
main: CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'heron', 0), (2, 'egret', 0)
theirs marks ana
theirs: UPDATE t SET n = n + 5 WHERE name = 'heron'
ana: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: INSERT INTO u VALUES (1)
ours merges ana
conflicts: tangle,t,[1],-

== new rows are merged in swapped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER)
ana: INSERT INTO t VALUES (1, 'heron', 0), (2, 'egret', 0)
theirs marks ana
theirs: UPDATE t SET n = n + 5 WHERE name = 'heron'
ana: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours: INSERT INTO t VALUES (7, 'tern', 0)
ours merges ana
conflicts: tangle,t,[1],-

== a key that is used again in a later commit names a new row
main: CREATE TABLE traps (id TEXT PRIMARY KEY, place TEXT, visits COUNTER); INSERT INTO traps VALUES ('T1', 'weir', 10);
  CREATE TABLE catches (id TEXT PRIMARY KEY, trap TEXT REFERENCES traps)
ours: DELETE FROM traps
ours: INSERT INTO traps VALUES ('T1', 'ford', 0)
theirs: INSERT INTO catches VALUES ('c1', 'T1')
conflicts: tangle,traps,["T1"],-
refuse: UPDATE trail_conflicts SET take = 'both'
do: SAVEPOINT a; UPDATE trail_conflicts SET take = '{ours}'
want: SELECT place, (SELECT count(*) FROM catches) FROM traps => ford,0
do: ROLLBACK TO a; UPDATE trail_conflicts SET take = '{theirs}'; RELEASE a
done:
want: SELECT place, catches.id FROM traps, catches => weir,c1

== a row that is deleted and brought back is the same row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0)
ours: DELETE FROM t
ours reverts ours
ours: UPDATE t SET a = 1
theirs: UPDATE t SET b = 2
conflicts:
want: SELECT * FROM t => 1,1,2

== a row that one commit deletes and inserts again with other values is a new row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)
ours: DELETE FROM t WHERE id = 2
ours: DELETE FROM t; INSERT INTO t VALUES (1, 1, 0)
theirs: UPDATE t SET b = 2 WHERE id = 1
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => 1,0,2

== both takes a new child to its renumbered parent
main: CREATE TABLE sites (id INT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE visits (site INT REFERENCES sites, day INT, PRIMARY KEY (site, day));
  CREATE TABLE finds (site INT, day INT, name TEXT, FOREIGN KEY (site, day) REFERENCES visits)
ours: UPDATE sites SET id = 3
theirs: INSERT INTO visits VALUES (1, 7); INSERT INTO finds VALUES (1, 7, 'newt')
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT * FROM sites, visits, finds => 3,weir,3,7,3,7,newt

== two parents that are given one key keep their own children
main: CREATE TABLE sites (id TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('S1', 'weir'), ('S2', 'marsh');
  CREATE TABLE samples (name TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('weir', 'S1'), ('marsh', 'S2')
ours: UPDATE sites SET id = 'S9' WHERE name = 'weir'
theirs: UPDATE sites SET id = 'S9' WHERE name = 'marsh'
conflicts: tangle,sites,["S1"],-
refuse: UPDATE trail_conflicts SET take = 'both'
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM samples => marsh,S9 / weir,S1

== two new parents with one code are both kept once one has another
main: CREATE TABLE species (id INT PRIMARY KEY, code TEXT UNIQUE);
  CREATE TABLE finds (id INT PRIMARY KEY, code TEXT REFERENCES species (code) ON UPDATE CASCADE)
ours: INSERT INTO species VALUES (1, 'A'); INSERT INTO finds VALUES (1, 'A')
theirs: INSERT INTO species VALUES (2, 'A'); INSERT INTO finds VALUES (2, 'A')
conflicts: tangle,species,[1],-
refuse: UPDATE trail_conflicts SET take = 'both'
do: UPDATE species SET code = 'B'; UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT species.id, finds.id FROM species JOIN finds USING (code) ORDER BY 1 => 1,1 / 2,2

== a new child doesn't go to the parent that was given its code
main: CREATE TABLE sites (id INT PRIMARY KEY, code TEXT UNIQUE); INSERT INTO sites VALUES (1, 'A'), (2, 'B');
  CREATE TABLE samples (id INT PRIMARY KEY, code TEXT REFERENCES sites (code))
ours: UPDATE sites SET code = 'Z' WHERE id = 1; UPDATE sites SET code = 'A' WHERE id = 2
theirs: INSERT INTO samples VALUES (9, 'A')
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = 'both'
done:
want: SELECT sites.id FROM sites JOIN samples USING (code) => 1

== a side of a broken constraint is found under the key that it has there
main: CREATE TABLE t (id INT PRIMARY KEY, ring TEXT UNIQUE); INSERT INTO t VALUES (1, 'a')
ours: INSERT INTO t VALUES (2, 'x')
theirs: UPDATE t SET id = 5, ring = 'x'
conflicts: unique,t,[2],ring / unique,t,[5],ring
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 2,x / 5,a

== a row that comes back with its child finds its own parent under a new key
main: CREATE TABLE sites (id INT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (id INT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES (7, 1);
  CREATE TABLE finds (id INT PRIMARY KEY, sample INT REFERENCES samples)
ours: DELETE FROM samples; UPDATE sites SET id = 3 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2
theirs: INSERT INTO finds VALUES (1, 7)
conflicts: tangle,samples,[7],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT name FROM sites JOIN samples ON site = sites.id => weir

== a laptop's new row is not taken for another that had its key meanwhile
main: CREATE TABLE sites (id INT PRIMARY KEY, name TEXT); CREATE TABLE samples (id INT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)
ours: INSERT INTO sites VALUES (5, 'weir')
ours: UPDATE sites SET id = 6
theirs: INSERT INTO sites VALUES (5, 'marsh')
ours merges theirs: UPDATE trail_conflicts SET take = 'both'
theirs: INSERT INTO samples VALUES (1, 5)
conflicts:
want: SELECT name FROM sites JOIN samples ON site = sites.id => marsh

== two inserts of one key have no base to take
main: CREATE TABLE t (id INT PRIMARY KEY, n INT)
ours: INSERT INTO t VALUES (1, 1)
theirs: INSERT INTO t VALUES (1, 2)
conflicts: cell,t,[1],n
refuse: UPDATE trail_conflicts SET take = 'base'

== a new child follows a swap beside a new type of its own key
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES (1, 1)
ana: UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id
ben: INSERT INTO samples VALUES (2, 2); ALTER TABLE samples ALTER COLUMN id TYPE TEXT
ours: CREATE TABLE other (a INT)
conflicts of ana ben:
want: SELECT samples.id, name FROM samples JOIN sites ON sites.id = site ORDER BY 1 => 1,weir / 2,marsh

== a column is replaced and rows are renumbered, against an edit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)
ours: ALTER TABLE t ADD COLUMN herons INT; UPDATE t SET herons = n; ALTER TABLE t DROP COLUMN n
ours: UPDATE t SET id = id + 11; UPDATE t SET id = id - 10
theirs: UPDATE t SET name = 'old weir' WHERE id = 1
conflicts: schema,t,-,n / tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT id, name, n FROM t => 1,old weir,10 / 2,marsh,20

== a column is folded into an older one and one key is corrected, against an edit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT, herons INT); INSERT INTO t VALUES (1, 'weir', 10, NULL)
ours: UPDATE t SET herons = n, id = 3; ALTER TABLE t DROP COLUMN n
theirs: UPDATE t SET name = 'old weir' WHERE id = 1
conflicts: schema,t,-,n / delete,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT * FROM t => 1,old weir,10,-

== a column is replaced and rows are renumbered, against a new child
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20); CREATE TABLE s (code TEXT PRIMARY KEY, site INT REFERENCES t)
ours: ALTER TABLE t ADD COLUMN herons INT; UPDATE t SET herons = n; ALTER TABLE t DROP COLUMN n; UPDATE t SET id = id + 11; UPDATE t SET id = id - 10
theirs: INSERT INTO s VALUES ('S1', 2)
conflicts: schema,t,-,n / tangle,t,[2],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT id, n, code FROM t LEFT JOIN s ON site = id => 1,10,- / 2,20,S1

== a column is replaced and rows are renumbered, against an edit of another row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)
ours: ALTER TABLE t ADD COLUMN herons INT; UPDATE t SET herons = n; ALTER TABLE t DROP COLUMN n; UPDATE t SET id = 3 WHERE id = 2
theirs: UPDATE t SET name = 'old weir' WHERE id = 1
conflicts:
want: SELECT id, name, herons FROM t => 1,old weir,10 / 3,marsh,20

== a row is deleted and a column is replaced, against an edit of that row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INT); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)
ours: DELETE FROM t WHERE id = 1; ALTER TABLE t ADD COLUMN herons INT; UPDATE t SET herons = n; ALTER TABLE t DROP COLUMN n
theirs: UPDATE t SET name = 'old weir' WHERE id = 1
conflicts: schema,t,-,n / delete,t,[1],-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT id, name, n, herons FROM t => 1,old weir,10,- / 2,marsh,20,20

== a row is deleted and a column is replaced, against a new child of that row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10), (2, 20); CREATE TABLE s (code TEXT PRIMARY KEY, site INT REFERENCES t)
ours: DELETE FROM t WHERE id = 1; ALTER TABLE t ADD COLUMN herons INT; UPDATE t SET herons = n; ALTER TABLE t DROP COLUMN n
theirs: INSERT INTO s VALUES ('S1', 1)
conflicts: foreign_key,s,["S1"],site / schema,t,-,n
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT id, n, herons FROM t => 1,10,- / 2,20,20
