== what ADD COLUMN put in a row is no edit, though the default has changed
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5
ours: ALTER TABLE t ALTER a SET DEFAULT 6
theirs: DELETE FROM t WHERE plot = 'p1'; UPDATE t SET n = 21; INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p2,21,5 / p3,30,5

== an edit to the new default is an edit
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5; ALTER TABLE t ADD b INT; ALTER TABLE t ALTER a SET DEFAULT 6; ALTER TABLE t ALTER b SET DEFAULT 7
ours: UPDATE t SET a = 6 WHERE plot = 'p1'; UPDATE t SET b = 7 WHERE plot = 'p2'
theirs: DELETE FROM t
conflicts: delete,t,["p1"],- / delete,t,["p2"],-

== a cell that was emptied after DROP DEFAULT was edited
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT; UPDATE t SET a = NULL WHERE plot = 'p1'
theirs: DELETE FROM t
conflicts: delete,t,["p1"],-

== a rebuild changes a default as ALTER TABLE does
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5
ours: CREATE TABLE c (plot TEXT PRIMARY KEY, n INT, a INT DEFAULT 6); INSERT INTO c SELECT * FROM t; DROP TABLE t; ALTER TABLE c RENAME TO t
ours: UPDATE t SET a = 6 WHERE plot = 'p1'
theirs: DELETE FROM t
conflicts: delete,t,["p1"],-

== a default that came after its column is for new rows alone
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT; ALTER TABLE t ALTER a SET DEFAULT 6; INSERT INTO t VALUES ('p4', NULL, NULL)
theirs: UPDATE t SET plot = 'p0' WHERE plot = 'p1'; UPDATE t SET n = 21 WHERE plot = 'p2'; INSERT INTO t VALUES ('p3', 30), ('p4', NULL)
conflicts:
want: SELECT * FROM t => p0,10,- / p2,21,- / p3,30,6 / p4,-,-

== a new row that follows its parent gets such a default too
main: CREATE TABLE p (code TEXT PRIMARY KEY); INSERT INTO p VALUES ('old'); CREATE TABLE c (code TEXT PRIMARY KEY REFERENCES p ON UPDATE CASCADE)
ours: UPDATE p SET code = 'new'; ALTER TABLE c ADD a INT; ALTER TABLE c ALTER a SET DEFAULT 6; ALTER TABLE c ALTER a SET NOT NULL
theirs: INSERT INTO c VALUES ('old')
conflicts:
want: SELECT * FROM c => new,6

== both sides add a column with other values, and come to one default
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5; ALTER TABLE t ALTER a SET DEFAULT 6
theirs: ALTER TABLE t ADD a INT DEFAULT 6
conflicts: cell,t,["p1"],a / cell,t,["p2"],a

== old work stays in its year when the year joins the key and moves on
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT DEFAULT 2025; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year)
ours: ALTER TABLE t ALTER year SET DEFAULT 2026; INSERT INTO t (plot, n) VALUES ('p1', 70), ('p2', 80), ('p3', 90)
theirs: UPDATE t SET n = 12 WHERE plot = 'p1'; DELETE FROM t WHERE plot = 'p2'; INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,12,2025 / p1,70,2026 / p2,80,2026 / p3,30,2025 / p3,90,2026

== a recount finds its row in the year that an UPDATE gave it
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT DEFAULT 2026; UPDATE t SET year = 2025; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year)
ours: INSERT INTO t (plot) SELECT plot FROM t
theirs: UPDATE t SET n = 12 WHERE plot = 'p1'
conflicts:
want: SELECT * FROM t WHERE plot = 'p1' => p1,12,2025 / p1,-,2026

== a deleted row comes back in its own year
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT DEFAULT 2025; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year)
ours: DELETE FROM t; INSERT INTO t VALUES ('p1', 70, 2026)
theirs: UPDATE t SET n = 12 WHERE plot = 'p1'
conflicts: delete,t,["p1",2025],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => p1,12,2025 / p1,70,2026

== a rebuild puts the year in the key
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: CREATE TABLE c (plot TEXT, n INT, year INT DEFAULT 2025, PRIMARY KEY (plot, year)); INSERT INTO c (plot, n) SELECT * FROM t;
  DROP TABLE t; ALTER TABLE c RENAME TO t
ours: ALTER TABLE t ALTER year SET DEFAULT 2026; INSERT INTO t (plot) SELECT plot FROM t
theirs: UPDATE t SET n = 12 WHERE plot = 'p1'
conflicts:
want: SELECT * FROM t WHERE plot = 'p1' => p1,12,2025 / p1,-,2026

== two rows that were both entered under the old key still meet
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: INSERT INTO t VALUES ('p3', 31)
ours: ALTER TABLE t ADD year INT DEFAULT 2026; UPDATE t SET year = 2025; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year)
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: cell,t,["p3",2025],n

== a new row doesn't get a default that no commit had
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD a INT DEFAULT 5; ALTER TABLE t ALTER a SET DEFAULT 6
theirs: DELETE FROM t WHERE plot = 'p1'; UPDATE t SET n = 21; INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p2,21,5 / p3,30,6

== a new row doesn't get a default that was corrected in every row
main: CREATE TABLE t (plot TEXT, n INT); INSERT INTO t VALUES ('p1', 10)
ours: ALTER TABLE t ADD year INT DEFAULT 2052
ours: ALTER TABLE t ALTER year SET DEFAULT 2025; UPDATE t SET year = 2025
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,*,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT year FROM t => 2025 / 2025

== a new row whose key gets another type doesn't get a dropped default
main: CREATE TABLE t (plot INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10)
ours: ALTER TABLE t ADD a INT DEFAULT 5
ours: ALTER TABLE t ALTER a DROP DEFAULT; ALTER TABLE t ALTER plot TYPE TEXT
theirs: INSERT INTO t VALUES (3, 30)
conflicts:
want: SELECT * FROM t => 1,10,5 / 3,30,-

== a placeholder is no key for a new row
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT NOT NULL DEFAULT 0; UPDATE t SET year = 2025; ALTER TABLE t ALTER year DROP DEFAULT
ours: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year); INSERT INTO t VALUES ('p3', 31, 2025)
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: schema,t,-,-

== a new row may be of the season that was cleared in place
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('p1', 10);
  CREATE TABLE c (jar TEXT PRIMARY KEY, plot TEXT REFERENCES t ON DELETE CASCADE)
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: ALTER TABLE t ALTER year SET DEFAULT 2026; UPDATE t SET year = 2026, n = 0
theirs: INSERT INTO t VALUES ('p3', 30); INSERT INTO c VALUES ('j3', 'p3')
conflicts: tangle,t,["p3"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => p1,0,2026 / p3,30,2025
want: SELECT * FROM c => j3,p3

== a new row may be of the year that has left the key
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10)
ours: ALTER TABLE t ADD year INT DEFAULT 2025; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (plot, year)
ours: ALTER TABLE t ALTER year SET DEFAULT 2026; DELETE FROM t
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p3",2026],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => p3,30,2025

== the default that a merge gave a row is no edit
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10)
theirs: INSERT INTO t VALUES ('p3', 30), ('p4', 40), ('p5', 50)
ours: ALTER TABLE t ADD year INT
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
ours merges theirs:
ours: UPDATE t SET year = 2026 WHERE plot = 'p1'; UPDATE t SET year = 2027 WHERE plot = 'p4'
theirs: DELETE FROM t WHERE plot < 'p5'; UPDATE t SET n = 51
conflicts: delete,t,["p1"],- / delete,t,["p4"],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => p1,10,2026 / p4,40,2027 / p5,51,2026

== a new row whose default is in doubt still follows its parent
main: CREATE TABLE s (code TEXT PRIMARY KEY); INSERT INTO s VALUES ('weir');
  CREATE TABLE t (plot TEXT PRIMARY KEY, site TEXT REFERENCES s ON UPDATE CASCADE)
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: ALTER TABLE t ALTER year SET DEFAULT 2026; UPDATE s SET code = 'dam'
theirs: INSERT INTO t VALUES ('p3', 'weir')
conflicts: tangle,t,["p3"],-
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT * FROM t => p3,dam,2025

== a row whose deletion was reverted speaks for the first default
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10)
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: DELETE FROM t
ours reverts ours:
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,10,2025 / p3,30,2025

== a row that was restored speaks for the first default
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10)
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ana marks ours:
ours: DELETE FROM t
ours restores ana t: SELECT 1
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,10,2025 / p3,30,2025

== many rows that an answer brought back don't speak for the first default
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT);
  WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100) INSERT INTO t SELECT 'a' || i, 10 FROM s
ana: UPDATE t SET n = 11
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: DELETE FROM t
ours merges ana: UPDATE trail_conflicts SET take = 'theirs'
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p3"],-

== one row that was never deleted speaks for it, after many that an answer brought back
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('z', 5);
  WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 80) INSERT INTO t SELECT 'a' || i, 10 FROM s
ana: UPDATE t SET n = 11
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: DELETE FROM t WHERE n = 10
ours merges ana: UPDATE trail_conflicts SET take = 'theirs'
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT year FROM t WHERE plot = 'p3' => 2025

== a row that a revert put back has missed the correction of the first default
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT DEFAULT 2052
ours: DELETE FROM t WHERE plot = 'p1'
ana marks ours:
ours: UPDATE t SET year = 2025
ours reverts ana:
ours: ALTER TABLE t ALTER year SET DEFAULT 2025
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p3"],-

== the same, if the correction was made beside the revert
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ours: ALTER TABLE t ADD year INT DEFAULT 2052
ours: DELETE FROM t WHERE plot = 'p1'
ana marks ours:
ours reverts ours:
ana: UPDATE t SET n = 21
ana: UPDATE t SET year = 2025
ours merges ana:
ours: ALTER TABLE t ALTER year SET DEFAULT 2025
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p3"],-

== a row that an answer brought back doesn't speak after a reverted slip either
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10), ('p2', 20)
ana: UPDATE t SET n = 11 WHERE plot = 'p1'
ours: ALTER TABLE t ADD year INT DEFAULT 2052
ours: DELETE FROM t WHERE plot = 'p1'
ours: UPDATE t SET year = 2025; ALTER TABLE t ALTER year SET DEFAULT 2025
ours merges ana: UPDATE trail_conflicts SET take = 'theirs'
ours: DELETE FROM t
ours reverts ours:
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts: tangle,t,["p3"],-

== work on another table comes between a slip and its revert
main: CREATE TABLE t (plot TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('p1', 10); CREATE TABLE u (name TEXT PRIMARY KEY)
ours: ALTER TABLE t ADD year INT DEFAULT 2025
ours: DELETE FROM t
ana marks ours:
ours: INSERT INTO u VALUES ('weir')
ours reverts ana:
ours: ALTER TABLE t ALTER year SET DEFAULT 2026
theirs: INSERT INTO t VALUES ('p3', 30)
conflicts:
want: SELECT * FROM t => p1,10,2025 / p3,30,2025
