== a unique value is put back without the row's other edits
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT UNIQUE, g INT); INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0)
ours: UPDATE t SET ring = 'k', g = 1 WHERE id = 1
theirs: UPDATE t SET ring = 'k', g = 2 WHERE id = 2
conflicts: unique,t,[1],ring / unique,t,[2],ring
want: SELECT base, {ours}, {theirs} FROM trail_conflicts => a,k,a / b,b,k
do: UPDATE trail_conflicts_t SET take = '{ours}' WHERE id = 1
done:
want: SELECT * FROM t => 1,k,1 / 2,b,2

== a unique pair made of one cell from each side, and NULLs that never clash
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, UNIQUE (a, b)); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)
ours: UPDATE t SET a = 2 WHERE id = 1; INSERT INTO t VALUES (3, NULL, 1)
theirs: UPDATE t SET b = 2 WHERE id = 1; INSERT INTO t VALUES (4, NULL, 1)
conflicts: unique,t,[1],- / unique,t,[2],-
refuse: UPDATE trail_conflicts SET value = 1
do: DELETE FROM t WHERE id = 2
done:
want: SELECT DISTINCT take FROM trail_resolutions => edit

== keys that differ only in case
main: CREATE TABLE t (code TEXT COLLATE NOCASE PRIMARY KEY, n INT)
ours: INSERT INTO t VALUES ('a', 1)
theirs: INSERT INTO t VALUES ('A', 2)
conflicts: unique,t,["A"],code / unique,t,["a"],code

== a decision that breaks a constraint leaves a new conflict row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT UNIQUE); INSERT INTO t VALUES (1, 'a'), (2, 'b')
ours: UPDATE t SET ring = 'x' WHERE id = 1
theirs: UPDATE t SET ring = 'y' WHERE id = 1
conflicts: cell,t,[1],ring
do: UPDATE trail_conflicts SET value = 'b'
want: SELECT kind, row_key FROM trail_conflicts => unique,[1] / unique,[2]
do: UPDATE trail_conflicts_t SET value = 'b' WHERE id = 2
want: SELECT count(*) FROM trail_conflicts => 2
do: UPDATE trail_conflicts_t SET value = 'c' WHERE id = 2
done:

== constraints that one side adds hold for the other's rows
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a'), ('b');
  CREATE TABLE t (id INTEGER PRIMARY KEY, p TEXT, n INT, ring TEXT); INSERT INTO t VALUES (1, 'a', 1, 'k'), (2, 'b', 1, 'l')
ours: CREATE UNIQUE INDEX rings ON t (ring); ALTER TABLE t ADD CONSTRAINT small CHECK (n < 9);
  ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (p) REFERENCES p
theirs: INSERT INTO t VALUES (3, 'a', 10, 'm'), (4, 'z', 1, 'n'), (5, 'a', 1, 'k'); DELETE FROM p WHERE code = 'b'
conflicts: unique,t,[1],ring / foreign_key,t,[2],p / check,t,[3],n / foreign_key,t,[4],p / unique,t,[5],ring
do: UPDATE trail_conflicts SET take = iif(kind = 'check', '{theirs}', '{ours}')
done:
want: SELECT id FROM t => 1 / 2 / 3
want: SELECT * FROM p => a / b
do: UPDATE t SET n = 50
refuse: UPDATE t SET ring = 'k'

== a column that became NOT NULL in a rebuild
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, n INT NOT NULL, who TEXT NOT NULL); INSERT INTO u SELECT *, 'ana' FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: UPDATE t SET n = NULL; INSERT INTO t VALUES (2, 2)
conflicts: not_null,t,[1],n / not_null,t,[2],who
do: UPDATE trail_conflicts SET value = 0
done:
want: SELECT * FROM t => 1,0,ana / 2,2,0

== a constraint that one side dropped stays dropped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT); CREATE UNIQUE INDEX rings ON t (ring)
ours: DROP INDEX rings; INSERT INTO t VALUES (1, 'k')
theirs: INSERT INTO t VALUES (2, 'k')
conflicts:

== taking a side follows foreign keys down
main: CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('fen');
  CREATE TABLE visits (code TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  CREATE TABLE samples (code TEXT PRIMARY KEY, visit TEXT REFERENCES visits ON DELETE CASCADE)
ours: DELETE FROM sites
theirs: INSERT INTO visits VALUES ('V', 'fen'); INSERT INTO samples VALUES ('S', 'V')
conflicts: foreign_key,visits,["V"],site
want: SELECT {our_author}, {their_author} FROM trail_conflicts => ours,theirs
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT count(*) FROM samples => 0

== taking a side follows foreign keys up
main: CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('fen');
  CREATE TABLE visits (code TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO visits VALUES ('V', 'fen'), ('W', 'fen');
  CREATE TABLE samples (code TEXT PRIMARY KEY, visit TEXT REFERENCES visits ON DELETE CASCADE)
ours: DELETE FROM sites
theirs: INSERT INTO samples VALUES ('S', 'V'), ('T', 'V')
conflicts: foreign_key,samples,["S"],visit / foreign_key,samples,["T"],visit
do: UPDATE trail_conflicts_samples SET take = '{theirs}' WHERE code = 'S'
done:
want: SELECT * FROM visits, sites => V,fen,fen / W,fen,fen

== the new children of a row in a delete conflict are asked about once it goes
main: CREATE TABLE p (code TEXT PRIMARY KEY, n INT); INSERT INTO p VALUES ('V', 1);
  CREATE TABLE c (code TEXT PRIMARY KEY, p TEXT REFERENCES p ON DELETE CASCADE); INSERT INTO c VALUES ('old', 'V')
ours: DELETE FROM p
theirs: UPDATE p SET n = 2; INSERT INTO c VALUES ('new', 'V')
conflicts: {foreign_key,c,["new"],p / |}delete,p,["V"],-
do: SAVEPOINT a; UPDATE trail_conflicts SET take = '{ours}' WHERE kind = 'delete'
want: SELECT kind FROM trail_conflicts => foreign_key
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT (SELECT count(*) FROM trail_conflicts), count(*) FROM c => 0,0
do: ROLLBACK TO a; UPDATE trail_conflicts SET take = '{theirs}' WHERE kind = 'delete'; RELEASE a
done:
want: SELECT * FROM c => new,V / old,V

== a parent's key is corrected while a child is added
main: CREATE TABLE p (code TEXT PRIMARY KEY, n INT); INSERT INTO p VALUES ('V', 1);
  CREATE TABLE c (code TEXT PRIMARY KEY, p TEXT REFERENCES p ON UPDATE CASCADE); INSERT INTO c VALUES ('old', 'V')
ours: UPDATE p SET code = 'W'
theirs: INSERT INTO c VALUES ('new', 'V')
conflicts:
want: SELECT * FROM c => new,W / old,W

== rows of one table that refer to each other
main: CREATE TABLE t (id INTEGER PRIMARY KEY, up INT REFERENCES t); INSERT INTO t VALUES (1, NULL), (2, 1)
ours: DELETE FROM t WHERE id = 2
theirs: INSERT INTO t VALUES (3, 2), (4, 3)
conflicts: foreign_key,t,[3],up

== a new table refers to one that the other side dropped
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a')
ours: DROP TABLE p
theirs: CREATE TABLE c (id INTEGER PRIMARY KEY, p TEXT REFERENCES p); INSERT INTO c VALUES (1, 'a')
conflicts: schema,p,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM c, p => 1,a,a

== only the rows that children need come back to a table whose dropping stood
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('a'), ('b')
ours: DROP TABLE p
theirs: CREATE TABLE c (id INTEGER PRIMARY KEY, p TEXT REFERENCES p); INSERT INTO c VALUES (1, 'a')
conflicts: schema,p,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM c, p => 1,a,a

== dropping the constraint settles its conflict rows
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT); CREATE UNIQUE INDEX rings ON t (ring)
ours: INSERT INTO t VALUES (1, 'k')
theirs: INSERT INTO t VALUES (2, 'k')
conflicts: unique,t,[1],ring / unique,t,[2],ring
do: ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME COLUMN ring TO tag
want: SELECT table_name, column_name FROM trail_conflicts => u,tag / u,tag
do: DROP INDEX rings
done:

== an edited child of a parent that went by cascade
main: CREATE TABLE p (code TEXT PRIMARY KEY, n INT); INSERT INTO p VALUES ('V', 1), ('W', 1);
  CREATE TABLE c (code TEXT PRIMARY KEY, p TEXT REFERENCES p ON DELETE CASCADE, n INT); INSERT INTO c VALUES ('S', 'V', 1), ('T', 'W', 1)
ours: DELETE FROM p
theirs: UPDATE c SET n = 2; UPDATE p SET n = 2 WHERE code = 'W'
conflicts: delete,c,["S"],- / {|foreign_key,c,["S"],p / }delete,c,["T"],- / delete,p,["W"],-
do: SAVEPOINT a; UPDATE trail_conflicts SET take = '{ours}'
want: SELECT (SELECT count(*) FROM trail_conflicts), count(*) FROM c => 0,0
do: ROLLBACK TO a; INSERT INTO p VALUES ('V', 5)
want: SELECT DISTINCT kind FROM trail_conflicts => delete
do: ROLLBACK TO a; UPDATE trail_conflicts SET take = '{theirs}'; UPDATE trail_conflicts SET take = '{theirs}' WHERE kind = 'foreign_key'
want: SELECT count(*) FROM p WHERE code = 'V' => 1
do: RELEASE a
done:
want: SELECT * FROM c JOIN p ON p.code = c.p => S,V,2,V,1 / T,W,2,W,2

== values that became equal under the other side's collation
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring TEXT UNIQUE); INSERT INTO t VALUES (1, 'k')
ours: CREATE TABLE u (id INTEGER PRIMARY KEY, ring TEXT COLLATE NOCASE UNIQUE); INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t
theirs: INSERT INTO t VALUES (2, 'K')
conflicts: unique,t,[1],ring / unique,t,[2],ring
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT id FROM t WHERE ring = 'K' => 2

== a new foreign key needs the index that the other side dropped
main: CREATE TABLE p (id INTEGER PRIMARY KEY, code TEXT); CREATE UNIQUE INDEX codes ON p (code); INSERT INTO p VALUES (1, 'a')
ours: DROP INDEX codes
theirs: CREATE TABLE c (id INTEGER PRIMARY KEY, p TEXT REFERENCES p (code)); INSERT INTO c VALUES (1, 'a')
conflicts: foreign_key,c,[1],p
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
refuse: INSERT INTO p VALUES (2, 'a')

== a row that one decision removes and another brings back is still checked
main: CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p, b TEXT)
ours: INSERT INTO c VALUES (1, 1, 'x')
theirs: DELETE FROM p; ALTER TABLE c ALTER COLUMN b TYPE INTEGER
conflicts: foreign_key,c,[1],p / schema,c,[1],b
do: UPDATE trail_conflicts SET take = iif(kind = 'schema', '{ours}', '{theirs}')
want: SELECT kind FROM trail_conflicts => foreign_key
want: SELECT * FROM c => 1,1,x

== a reference of two columns, of which each side changed one
main: CREATE TABLE plots (site TEXT, plot INTEGER, PRIMARY KEY (site, plot));
  CREATE TABLE s (id INTEGER PRIMARY KEY, site TEXT, plot INTEGER, a TEXT, b TEXT, FOREIGN KEY (site, plot) REFERENCES plots);
  INSERT INTO plots VALUES ('weir', 1), ('weir', 2), ('marsh', 1), ('marsh', 2); INSERT INTO s VALUES (1, 'weir', 1, '-', '-')
ours: UPDATE s SET site = 'marsh', a = 'a'
theirs: UPDATE s SET plot = 2, b = 'b'
conflicts: cell,s,[1],site / cell,s,[1],plot
want: SELECT site, plot FROM s => {marsh,1|weir,2}
do: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'plot'
want: SELECT site, plot, a, b FROM s => {weir,2|marsh,1},a,b
done

== a reference of two columns in a review of many
main: CREATE TABLE plots (site TEXT, plot INTEGER, PRIMARY KEY (site, plot));
  CREATE TABLE s (id INTEGER PRIMARY KEY, site TEXT, plot INTEGER, a TEXT, FOREIGN KEY (site, plot) REFERENCES plots);
  INSERT INTO plots VALUES ('weir', 1), ('weir', 2), ('marsh', 1), ('marsh', 2); INSERT INTO s VALUES (1, 'weir', 1, '-'), (2, 'weir', 1, '-')
ours: UPDATE s SET site = 'marsh' WHERE id = 1; UPDATE s SET a = 'ours' WHERE id = 2
one: UPDATE s SET plot = 2 WHERE id = 1
two: UPDATE s SET a = 'two' WHERE id = 2
conflicts of one two: cell,s,[1],site / cell,s,[1],plot / cell,s,[2],a
do: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'plot'
want: SELECT site, plot FROM s WHERE id = 1 => weir,2
want: SELECT column_name FROM trail_conflicts => a
do: UPDATE trail_conflicts SET take = 'ours'
want: SELECT site, plot FROM s WHERE id = 1 => weir,2
done

== two references that share a column which nobody changed
main: CREATE TABLE p (site TEXT, n INTEGER, PRIMARY KEY (site, n)); INSERT INTO p VALUES ('weir', 1), ('weir', 2);
  CREATE TABLE s (id INTEGER PRIMARY KEY, site TEXT, a INTEGER, b INTEGER, FOREIGN KEY (site, a) REFERENCES p, FOREIGN KEY (site, b) REFERENCES p);
  INSERT INTO s VALUES (1, 'weir', 1, 1)
ours: UPDATE s SET a = 2
theirs: UPDATE s SET b = 2
conflicts:
want: SELECT a, b FROM s => 2,2

== a reference of two columns in a row that both inserted
main: CREATE TABLE p (site TEXT, n INTEGER, PRIMARY KEY (site, n)); INSERT INTO p VALUES ('weir', 1), ('weir', 2), ('marsh', 1), ('marsh', 2);
  CREATE TABLE s (id INTEGER PRIMARY KEY, site TEXT, n INTEGER, FOREIGN KEY (site, n) REFERENCES p)
ours: INSERT INTO s VALUES (1, 'weir', 1)
theirs: INSERT INTO s VALUES (1, 'marsh', 2)
conflicts: cell,s,[1],site / cell,s,[1],n
do: UPDATE trail_conflicts SET take = 'theirs' WHERE column_name = 'n'
want: SELECT site, n FROM s => {marsh,2|weir,1}
done

== a child that can't follow its parent takes it back
main: CREATE TABLE sites (id INTEGER PRIMARY KEY); CREATE TABLE plots (site INTEGER PRIMARY KEY REFERENCES sites ON UPDATE CASCADE);
  CREATE TABLE samples (id TEXT PRIMARY KEY, plot INT REFERENCES plots ON UPDATE CASCADE CHECK (plot < 100)); INSERT INTO sites VALUES (1); INSERT INTO plots VALUES (1)
ours: INSERT INTO samples VALUES ('s1', 1)
theirs: UPDATE sites SET id = 101
conflicts: check,samples,["s1"],plot
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM sites, plots, samples => 1,1,s1,1
