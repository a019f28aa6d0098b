== a write to a dropped column stays out of the column that has its name by now
main: CREATE TABLE t (jar TEXT PRIMARY KEY, mass REAL); INSERT INTO t VALUES ('J1', 0.5)
ours: ALTER TABLE t ADD COLUMN mg REAL; UPDATE t SET mg = mass * 1000; ALTER TABLE t DROP COLUMN mass; ALTER TABLE t RENAME COLUMN mg TO mass
theirs: INSERT INTO t VALUES ('J2', 0.25)
conflicts: schema,t,-,mass_dropped
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT jar, mass FROM t => J1,500.0 / J2,-

== a column that was dropped and added again merges with edits of other columns
main: CREATE TABLE t (jar TEXT PRIMARY KEY, mass REAL, note TEXT); INSERT INTO t VALUES ('J1', 0.5, NULL)
ours: ALTER TABLE t DROP COLUMN mass
ours: ALTER TABLE t ADD COLUMN mass REAL; UPDATE t SET mass = 500
theirs: UPDATE t SET note = 'dry'; INSERT INTO t VALUES ('J2', NULL, 'empty')
conflicts:
want: SELECT jar, mass, note FROM t => J1,500.0,dry / J2,-,empty

== a column that two people added is still one column to those who had either
main: CREATE TABLE t (jar TEXT PRIMARY KEY); INSERT INTO t VALUES ('J1'), ('J2')
ana: ALTER TABLE t ADD COLUMN mass REAL
ben: ALTER TABLE t ADD COLUMN mass REAL; INSERT INTO t VALUES ('J3', 3)
ours marks ana:
ours merges ben:
ana: UPDATE t SET mass = 1 WHERE jar = 'J1'
ben: UPDATE t SET mass = 2 WHERE jar = 'J2'
conflicts of ana ben:
want: SELECT * FROM t => J1,1.0 / J2,2.0 / J3,3.0

== a row for a dropped table stays out of the table that has its name by now
main: CREATE TABLE t (jar TEXT PRIMARY KEY, mass REAL); INSERT INTO t VALUES ('old', 0.5)
ours: DROP TABLE t
ours: CREATE TABLE t (jar TEXT PRIMARY KEY, mass REAL); INSERT INTO t VALUES ('new', 700)
theirs: INSERT INTO t VALUES ('late', 0.25)
conflicts: schema,t,-,-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT jar FROM t => new

== a new row's default waits like any value, if another column may have taken the place of its own
main: CREATE TABLE t (jar TEXT PRIMARY KEY, litres REAL DEFAULT 1); INSERT INTO t VALUES ('J1', 0.5)
ours: ALTER TABLE t ADD COLUMN ml REAL; UPDATE t SET ml = litres * 1000; ALTER TABLE t DROP COLUMN litres
theirs: INSERT INTO t VALUES ('J2', 1)
conflicts: schema,t,-,litres
want: SELECT litres FROM t WHERE jar = 'J2' => 1.0
