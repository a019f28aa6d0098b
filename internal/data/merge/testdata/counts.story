== two reverts of one commit, each with later work
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 10, 'a')
main: UPDATE t SET n = n + 5, note = 'b'
ours reverts main:
theirs reverts main:
ours: UPDATE t SET n = n + 100, note = 'c'
theirs: UPDATE t SET n = n + 1000
conflicts: cell,t,[1],n / cell,t,[1],note
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n, count(*) FROM t, trail_conflicts => {110|1010},2

== a count that both reverted, and that one entered again, clashes
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
main: UPDATE t SET n = n + 5
ours reverts main:
theirs reverts main:
theirs: UPDATE t SET n = n + 5
conflicts: cell,t,[1],n
want: SELECT {ours}, {theirs} FROM trail_conflicts => 10,15

== reverts of two commits that did alike clash
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
main: UPDATE t SET n = n + 5
first marks main:
main: UPDATE t SET n = n + 5
ours reverts main:
theirs reverts first:
conflicts: cell,t,[1],n

== a revert against restores of one table from further back
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10);
  CREATE TABLE u (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO u VALUES (1, 10)
old marks main:
main: UPDATE t SET n = n + 1; UPDATE u SET n = n + 1
main: UPDATE t SET n = n + 5; UPDATE u SET n = n + 5
ours reverts main:
theirs restores old t: UPDATE t SET n = n + 100; UPDATE u SET n = n + 100
conflicts: cell,t,[1],n / cell,u,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT t.n, u.n FROM t, u => {11|110},111

== a restore from a branch that is then merged
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
theirs: UPDATE t SET n = n + 5; INSERT INTO t VALUES (2, 1)
ours restores theirs:
ours: UPDATE t SET n = n + 100
theirs: UPDATE t SET n = n + 1000
conflicts: cell,t,[1],n / cell,t,[2],n

== two restores from a branch that neither has merged
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 5
ours restores other:
theirs restores other:
conflicts: cell,t,[1],n

== rows and a table that two reverts bring back
main: CREATE TABLE loose (name TEXT, n COUNTER); INSERT INTO loose VALUES ('heron', 1), ('heron', 1);
  CREATE TABLE gone (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO gone VALUES (1, 7)
main: DELETE FROM loose; DROP TABLE gone
ours reverts main:
theirs reverts main:
ours: UPDATE loose SET n = n + 1; UPDATE gone SET n = n + 1
theirs: UPDATE gone SET n = n + 1
conflicts: cell,gone,[1],n / cell,loose,*,n / cell,loose,*,n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM loose UNION ALL SELECT n FROM gone => {2 / 2|1 / 1} / 8
want: SELECT count(*) FROM trail_conflicts => 3

== rows without a key that two reverts bring back into a rebuilt table
main: CREATE TABLE loose (name TEXT, n INT); INSERT INTO loose VALUES ('heron', 1), ('egret', 2)
main: DELETE FROM loose WHERE name = 'heron'
removal marks main:
main: CREATE TABLE next (name TEXT, n INT); INSERT INTO next SELECT * FROM loose; DROP TABLE loose; ALTER TABLE next RENAME TO loose
ours reverts removal:
theirs reverts removal:
conflicts:
want: SELECT name FROM loose ORDER BY 1 => egret / heron

== rows without a key that two reverts bring back, and one side then rebuilds
main: CREATE TABLE loose (name TEXT, n INT); INSERT INTO loose VALUES ('heron', 1), ('egret', 2)
main: DELETE FROM loose WHERE name = 'heron'
ours reverts main:
theirs reverts main:
theirs: CREATE TABLE next (name TEXT, n INT); INSERT INTO next SELECT * FROM loose; DROP TABLE loose; ALTER TABLE next RENAME TO loose
conflicts:
want: SELECT name FROM loose ORDER BY 1 => egret / heron

== two reverts of a change of key
main: CREATE TABLE t (code TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('a', 10)
main: UPDATE t SET code = 'b', n = n + 5
ours reverts main:
theirs reverts main:
ours: UPDATE t SET n = n + 100
theirs: UPDATE t SET n = n + 1000
conflicts: cell,t,["a"],n
want: SELECT * FROM t => a,{110|1010}

== two reverts in a row whose key has changed since
main: CREATE TABLE t (code TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('a', 10), ('z', 0)
main: UPDATE t SET n = n + 5
ours reverts main:
theirs reverts main:
ours: UPDATE t SET code = 'b' WHERE code = 'a'
theirs: UPDATE t SET n = n + 1 WHERE code = 'z'
conflicts: delete,t,["a"],- / cell,t,["z"],n

== two reverts of a swap of keys
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)
main: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id
ours reverts main:
theirs reverts main:
ours: UPDATE t SET n = n + 100 WHERE id = 1
theirs: UPDATE t SET n = n + 1000 WHERE id = 1
conflicts:
want: SELECT * FROM t => 1,1110 / 2,20

== a revert of a count that a curator has turned down
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES (1, 10)
theirs: INSERT INTO t VALUES (1, 20)
theirs: UPDATE t SET n = n + 5
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs reverts theirs:
conflicts: cell,t,[1],n

== two laptops each turn down the same count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 2
ours merges other: UPDATE trail_conflicts SET take = 'ours'
theirs merges other: UPDATE trail_conflicts SET take = 'ours'
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n, count(*) FROM t, trail_conflicts => {11|12},1

== two curators take the base, and count in another row while their merges are open
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)
ours: UPDATE t SET n = NULL WHERE id = 1
work: UPDATE t SET n = n + 5
theirs marks ours:
ours merges work: UPDATE trail_conflicts SET take = 'base'; UPDATE t SET n = n + 1 WHERE id = 2
theirs merges work: UPDATE trail_conflicts SET take = 'base'; UPDATE t SET n = n + 1 WHERE id = 2
conflicts:
want: SELECT n FROM t => 10 / 27

== two curators keep a deleted row, one of them after more work had landed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)
ours: UPDATE t SET n = n + 1
work: DELETE FROM t WHERE id = 1
theirs marks ours:
theirs: UPDATE t SET n = n + 100; CREATE TABLE more (id INTEGER PRIMARY KEY)
ours merges work: UPDATE trail_conflicts SET take = 'ours'
theirs merges work: UPDATE trail_conflicts SET take = 'ours'
ours: UPDATE t SET n = n + 1000
conflicts: cell,t,[1],n
want: SELECT n FROM t => {1011|111} / 1121

== two curators take one side of a change of key, and then both add
main: CREATE TABLE t (code TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('a', 10)
ours: UPDATE t SET code = 'b'
work: UPDATE t SET code = 'c', n = n + 5
theirs marks ours:
ours merges work: UPDATE trail_conflicts SET take = 'theirs'
theirs merges work: UPDATE trail_conflicts SET take = 'theirs'
ours: UPDATE t SET n = n + 100
theirs: UPDATE t SET n = n + 1000
conflicts: cell,t,["c"],n
want: SELECT {ours}, {theirs} FROM trail_conflicts => 115,1015

== a counter that was settled alike, in a table that is then rebuilt
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES (1, 1)
work: INSERT INTO t VALUES (1, 2)
theirs marks ours:
ours merges work: UPDATE trail_conflicts SET value = 3
theirs merges work: UPDATE trail_conflicts SET value = 3
ours: CREATE TABLE next (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO next SELECT * FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t
ours: UPDATE t SET n = NULL
ours: UPDATE t SET n = 4
theirs: UPDATE t SET n = n + 10
conflicts: cell,t,[1],n

== both add a counter and fill it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, seen INT); INSERT INTO t VALUES (1, 10), (2, 0)
ours: ALTER TABLE t ADD n COUNTER DEFAULT 0; UPDATE t SET n = seen
theirs: ALTER TABLE t ADD n COUNTER DEFAULT 0; UPDATE t SET n = seen
conflicts: cell,t,[1],n

== both add a counter and fill it, and first merge a third who only added it
main: CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)
third: ALTER TABLE t ADD n COUNTER DEFAULT 0
ours: ALTER TABLE t ADD n COUNTER DEFAULT 0; UPDATE t SET n = 10
theirs: ALTER TABLE t ADD n COUNTER DEFAULT 0; UPDATE t SET n = 10
ours merges third:
theirs merges third:
conflicts: cell,t,[1],n

== a counter is filled while another side counts in it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, seen INT, n COUNTER DEFAULT 0); INSERT INTO t (id, seen) VALUES (1, 10)
ours: UPDATE t SET n = seen
theirs: UPDATE t SET n = n + 1 WHERE id = 1
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
done:
want: SELECT n FROM t => 11

== both rebuild a table and convert its counts
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 2)
ours: CREATE TABLE next (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO next SELECT id, 10 * n FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t
theirs: CREATE TABLE next (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO next SELECT id, 10 * n FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t
conflicts: cell,t,[1],n

== counts add up after both sides have pulled a change to INTEGER
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
change: ALTER TABLE t ALTER COLUMN n TYPE INTEGER
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges change:
theirs merges change:
conflicts:
want: SELECT n FROM t => 12

== counts add up after one side has pulled a change to INTEGER
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
change: ALTER TABLE t ALTER COLUMN n TYPE INTEGER
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges change:
conflicts:
want: SELECT n FROM t => 12

== values that were set don't add up after both sides have pulled a change to COUNTER
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10)
change: ALTER TABLE t ALTER COLUMN n TYPE COUNTER
ours: UPDATE t SET n = 12 WHERE id < 3
theirs: UPDATE t SET n = iif(id = 1, 12, 15) WHERE id < 3
ours merges change:
theirs merges change:
ours: UPDATE t SET n = n + 1 WHERE id = 3
theirs: UPDATE t SET n = n + 1 WHERE id = 3
conflicts: cell,t,[1],n / cell,t,[2],n
want: SELECT n FROM t WHERE id <> 2 => 12 / 12

== two restores of one table, from before keys were swapped in another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10);
  CREATE TABLE u (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO u VALUES (1, 10), (2, 20)
old marks main:
main: UPDATE t SET n = n + 5; UPDATE u SET id = id + 10; UPDATE u SET id = 13 - id
ours restores old t: UPDATE u SET n = n + 100 WHERE id = 1
theirs restores old t: UPDATE u SET n = n + 1000 WHERE id = 1
conflicts: cell,t,[1],n
want: SELECT * FROM t UNION ALL SELECT * FROM u => 1,10 / 1,1120 / 2,10

== two restores of one table, from before its keys were swapped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)
old marks main:
main: UPDATE t SET id = id + 10; UPDATE t SET id = 13 - id, n = n + 5
ours restores old t: UPDATE t SET n = n + 100 WHERE id = 1
theirs restores old: UPDATE t SET n = n + 1000 WHERE id = 1
conflicts: cell,t,[1],n / cell,t,[2],n
want: SELECT * FROM t => 1,{110|1010} / 2,20

== both fill a shared counter from other columns, and count in another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, seen INT, n COUNTER DEFAULT 0, m COUNTER DEFAULT 0); INSERT INTO t (id, seen) VALUES (1, 10)
ours: UPDATE t SET n = seen, m = m + seen
theirs: UPDATE t SET n = (SELECT seen FROM t AS old WHERE old.id = t.id), m = t.m + seen
conflicts: cell,t,[1],n
want: SELECT m FROM t => 20

== two laptops each give up an equal count of their own for a third's
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges other: UPDATE trail_conflicts SET take = 'theirs'
theirs merges other: UPDATE trail_conflicts SET take = 'theirs'
conflicts:
want: SELECT n FROM t => 18

== two laptops each give up an equal count of their own for a third's change of key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET id = 2
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges other: UPDATE trail_conflicts SET take = 'theirs'
theirs merges other: UPDATE trail_conflicts SET take = 'theirs'
theirs: UPDATE t SET n = n + 100
conflicts:
want: SELECT * FROM t => 2,110

== two laptops each give up a count of their own in one row, and turn a third's down in another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10), (2, 10), (3, 0)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges other: UPDATE trail_conflicts_t SET take = iif(id = 1, 'theirs', 'ours')
theirs merges other: UPDATE trail_conflicts_t SET take = iif(id = 1, 'theirs', 'ours')
conflicts: cell,t,[2],n
want: SELECT n FROM t => 18 / 11 / 10

== two laptops each set a value in place of their own count and a third's
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 1
ours merges other: UPDATE trail_conflicts SET value = 15
theirs merges other: UPDATE trail_conflicts SET value = 15
conflicts: cell,t,[1],n

== two laptops each give up their revert of one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
main: UPDATE t SET n = n + 5
other: UPDATE t SET id = 2
ours reverts main:
theirs reverts main:
ours merges other: UPDATE trail_conflicts SET take = 'theirs'
theirs merges other: UPDATE trail_conflicts SET take = 'theirs'
conflicts:
want: SELECT * FROM t => 2,15

== two curators each add to the count that they have just settled
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)
ours: UPDATE t SET n = NULL WHERE id = 1; DELETE FROM t WHERE id > 1
work: UPDATE t SET n = n + 5
theirs marks ours:
ours merges work: UPDATE trail_conflicts SET take = 'theirs'; UPDATE t SET n = n + 1 WHERE id < 3
theirs merges work: UPDATE trail_conflicts SET take = 'theirs'; UPDATE t SET n = n + 1 WHERE id < 3
conflicts: cell,t,[1],n / cell,t,[2],n / cell,t,[3],n
want: SELECT n FROM t => 16 / 26 / 35

== both fill a counter, and then move its row alike
main: CREATE TABLE t (id INTEGER PRIMARY KEY, seen INT, n COUNTER); INSERT INTO t VALUES (1, 3, 10)
ours: UPDATE t SET n = seen
theirs: UPDATE t SET n = seen
ours: UPDATE t SET id = 5
theirs: UPDATE t SET id = 5
conflicts: cell,t,[5],n

== values that were set in an INTEGER don't add up after their row has moved
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = 12
theirs: UPDATE t SET n = 15
ours: ALTER TABLE t ALTER COLUMN n TYPE COUNTER
theirs: ALTER TABLE t ALTER COLUMN n TYPE COUNTER
ours: UPDATE t SET id = 5
theirs: UPDATE t SET id = 5
conflicts: cell,t,[5],n

== a revert of a count that a curator has turned down, in a column that was renamed before
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES (1, 10); ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME TO u
theirs: INSERT INTO t VALUES (1, 20)
theirs: UPDATE t SET n = n + 5
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs reverts theirs:
conflicts: cell,u,[1],m

== a revert of a count that a curator has turned down, in a row that had moved
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET id = 2
theirs: UPDATE t SET n = n + 5
ours merges theirs: UPDATE trail_conflicts SET take = 'ours'
theirs reverts theirs:
conflicts: delete,t,[1],-

== two laptops each turn down the same count, and one of them adds a column meanwhile
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 2
ours merges other: UPDATE trail_conflicts SET take = 'ours'; ALTER TABLE t ADD note TEXT
theirs merges other: UPDATE trail_conflicts SET take = 'ours'
conflicts: cell,t,[1],n

== two laptops each turn down the same count, and both rename its column meanwhile
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 2
ours merges other: UPDATE trail_conflicts SET take = 'ours'; ALTER TABLE t RENAME n TO m
theirs merges other: UPDATE trail_conflicts SET take = 'ours'; ALTER TABLE t RENAME n TO m
conflicts: cell,t,[1],m

== two laptops each turn down the same count, and both move its row meanwhile
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER CHECK (n < 19)); INSERT INTO t VALUES (1, 10)
other: UPDATE t SET n = n + 8
ours: UPDATE t SET n = n + 1
theirs: UPDATE t SET n = n + 2
ours merges other: UPDATE trail_conflicts SET take = 'ours'; UPDATE t SET id = 2
theirs merges other: UPDATE trail_conflicts SET take = 'ours'; UPDATE t SET id = 2
conflicts: cell,t,[2],n

== both sides undo the restore of one table, and only one undoes what that had undone
main: CREATE TABLE t (id INT, n COUNTER); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: INSERT INTO t VALUES (1, 1)
ben: INSERT INTO u VALUES (1)
early marks ben
ben merges ana
whole marks ben
ben restores early t
caz: ALTER TABLE u ADD note TEXT
bare marks caz
caz merges ben
ours marks caz
ours restores bare
theirs marks caz
theirs restores whole
conflicts:
want: SELECT * FROM t => 1,1

== a copy of a count is undone on one laptop and kept by a decision, and then the count itself arrives
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0)
theirs: UPDATE t SET n = n + 1
ana restores theirs
ours marks ana
ana restores main: UPDATE t SET n = NULL
ours: UPDATE t SET n = n + 10
ours merges ana: UPDATE trail_conflicts SET take = 'ours'
conflicts: cell,t,[1],n

== a row that one shared act removes and another brings back is not in the base
main: CREATE TABLE t (id INT, n COUNTER); CREATE TABLE u (id INTEGER PRIMARY KEY)
ana: INSERT INTO t VALUES (1, 1)
theirs marks ana
theirs restores main: INSERT INTO u VALUES (1)
theirs reverts theirs
theirs: INSERT INTO u VALUES (2)
ben marks theirs
ben reverts ana
ours restores ben
conflicts:
want: SELECT * FROM t => 1,1

== a count that was taken back and made again on another branch, which a side has copied
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 0)
ana: UPDATE t SET n = NULL
theirs: UPDATE t SET n = n + 1
ours restores theirs
theirs merges ana: UPDATE trail_conflicts SET value = 0
conflicts: cell,t,[1],n

== two people who correct one slip clash, and their corrections can't be added up
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 150)
ours: UPDATE t SET n = 15
theirs: UPDATE t SET n = 15
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT base, ours, theirs FROM trail_conflicts => 150,15,15

== a typed count and an addition clash, and can be added up
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 150), (2, 0)
ours: UPDATE t SET n = 15 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 2
theirs: UPDATE t SET n = n + 3
conflicts: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
done:
want: SELECT n FROM t => 18 / 4
want: SELECT take, result FROM trail_resolutions => add,18

== two new rows with one key can be added up, but not their other cells, nor NULL
main: CREATE TABLE t (species TEXT PRIMARY KEY, n COUNTER, plain REAL)
ours: INSERT INTO t VALUES ('heron', 1, 1), ('egret', NULL, 0)
theirs: INSERT INTO t VALUES ('heron', 1, 2), ('egret', 4, 0)
conflicts: cell,t,["egret"],n / cell,t,["heron"],n / cell,t,["heron"],plain
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM t WHERE species = 'heron' => 2
want: SELECT row_key, column_name FROM trail_conflicts => ["egret"],n / ["heron"],plain

== equal counts under one key clash in a table without a foreign key, but not where another table refers to them
main: CREATE TABLE counts (site TEXT, day DATE, n INTEGER, nests INTEGER, PRIMARY KEY (site, day));
  CREATE TABLE birds (ring TEXT PRIMARY KEY, mother TEXT REFERENCES birds, eggs INTEGER);
  CREATE TABLE species (name TEXT PRIMARY KEY, legs INTEGER); CREATE TABLE seen (id INTEGER PRIMARY KEY, species TEXT REFERENCES species)
ours: INSERT INTO counts VALUES ('weir', '2026-01-01', 3, 0); INSERT INTO birds VALUES ('R1', NULL, 4); INSERT INTO species VALUES ('heron', 2)
theirs: INSERT INTO counts VALUES ('weir', '2026-01-01', 3, 0); INSERT INTO birds VALUES ('R1', NULL, 4); INSERT INTO species VALUES ('heron', 2);
  INSERT INTO seen VALUES (1, 'heron')
conflicts: cell,birds,["R1"],eggs / cell,counts,["weir","2026-01-01"],n
do: UPDATE trail_conflicts SET take = iif(table_name = 'counts', 'add', 'ours')
done:
want: SELECT n, nests, eggs, legs FROM counts, birds, species => 6,0,4,2

== one answer adds up the new rows of many branches
main: CREATE TABLE t (species TEXT PRIMARY KEY, n COUNTER)
ours: INSERT INTO t VALUES ('heron', 1)
ana: INSERT INTO t VALUES ('heron', 1)
ben: INSERT INTO t VALUES ('heron', 1)
caz: INSERT INTO t VALUES ('heron', 1)
conflicts of ana ben caz: cell,t,["heron"],n / cell,t,["heron"],n / cell,t,["heron"],n
do: UPDATE trail_conflicts SET take = 'add'
done:
want: SELECT n FROM t => 4

== of two branches that make one correction, only the first is added up
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 150)
ours: UPDATE t SET n = n + 3
ana: UPDATE t SET n = 15
ben: UPDATE t SET n = 15
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT source, base, ours, theirs FROM trail_conflicts => ben,150,18,15

== a branch that only adds is not held up by an earlier one's open clash
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ana: UPDATE t SET n = n + 1
main: UPDATE t SET n = 50
ben: UPDATE t SET n = n + 4
ours: UPDATE t SET n = n + 2
conflicts of ana ben: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT n FROM t => 56

== taking a later branch's side leaves out the earlier decisions too
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = 50
ana: UPDATE t SET n = NULL
ben: UPDATE t SET n = n + 1
caz: UPDATE t SET n = n + 4
conflicts of ana ben caz: cell,t,[1],n / cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ana'
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben'
want: SELECT source, ours, theirs FROM trail_conflicts => caz,11,15
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT n FROM t => 15

== additions go on beside a typed count and an addition that were turned down
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
typed: UPDATE t SET n = n + 100
typed: UPDATE t SET n = 7
ours: UPDATE t SET n = n + 1
ours merges typed: UPDATE trail_conflicts SET take = 'ours'
theirs: UPDATE t SET n = n + 2
conflicts:
want: SELECT n FROM t => 13

== additions go on beside an answer that added up, if they began after the typed count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 150)
late: UPDATE t SET n = n + 3
main: UPDATE t SET n = 15
ours merges late: UPDATE trail_conflicts SET take = 'add'
theirs: UPDATE t SET n = n + 1
conflicts:
want: SELECT n FROM t => 19

== two curators who add up one clash count it once
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 150)
work: UPDATE t SET n = n + 3
main: UPDATE t SET n = 15
ours merges work: UPDATE trail_conflicts SET take = 'add'
theirs merges work: UPDATE trail_conflicts SET take = 'add'
conflicts:
want: SELECT n FROM t => 18

== an addition that only one side ever had is reverted without a clash
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = n + 500
ours reverts ours:
ours: UPDATE t SET n = n + 5
theirs: UPDATE t SET n = n + 1
conflicts:
want: SELECT n FROM t => 16

== a tally that was emptied and counted up to its old number has changed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = 0
theirs: UPDATE t SET n = 0
theirs: UPDATE t SET n = n + 3
conflicts: cell,t,[1],n
want: SELECT {ours}, {theirs} FROM trail_conflicts => 0,3

== more additions than a merge reads whole
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER);
  WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1500) INSERT INTO t SELECT i, 0 FROM s
ours: UPDATE t SET n = n + 1; UPDATE t SET n = 9 WHERE id = 700
theirs: UPDATE t SET n = n + 2
conflicts: cell,t,[700],n
want: SELECT n, count(*) FROM t WHERE id <> 700 GROUP BY n => 3,1499

== both empty a tally and count as many again
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: UPDATE t SET n = NULL; UPDATE t SET n = coalesce(n, 0) + 3
conflicts: cell,t,[1],n

== a tally that was emptied and refilled, against an addition
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: UPDATE t SET n = n - 3
conflicts: cell,t,[1],n

== additions that cancel out, against another
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = n - 3; UPDATE t SET n = n + 3
theirs: UPDATE t SET n = n + 2
conflicts:
want: SELECT n FROM t => 5

== a tally that is deleted, and upserted in a later commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: DELETE FROM t
ours: INSERT INTO t VALUES (1, 3) ON CONFLICT DO UPDATE SET n = n + excluded.n
theirs: UPDATE t SET n = 0
conflicts: tangle,t,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
done:
want: SELECT * FROM t => 1,3

== a tally that is emptied and refilled after it has followed its parent
main: CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1);
  CREATE TABLE t (id INTEGER PRIMARY KEY REFERENCES p ON UPDATE CASCADE, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE p SET id = 2
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: UPDATE t SET n = 0
conflicts: cell,t,[2],n

== additions between two swaps of the parents
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE t (id INTEGER PRIMARY KEY REFERENCES p ON UPDATE CASCADE, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10)
ours: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id
ours: UPDATE t SET n = n + 5 WHERE id = 2
ours: UPDATE p SET id = id + 10; UPDATE p SET id = 13 - id
theirs: UPDATE t SET n = n + id
conflicts:
want: SELECT * FROM t => 1,16 / 2,12

== equal additions to a count that has become text
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = n + 3
ours: ALTER TABLE t ALTER COLUMN n TYPE TEXT
theirs: UPDATE t SET n = n + 3
conflicts: cell,t,[1],n

== coalesce adds only where its fallback stands in for the count
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, x INTEGER); INSERT INTO t VALUES (1, 10, NULL), (2, 10, NULL), (3, 10, 1)
ours: UPDATE t SET n = ifnull(CASE WHEN x THEN n END, 0) WHERE id = 1; UPDATE t SET n = coalesce(n + 3, 3) WHERE id = 2;
  UPDATE t SET n = coalesce(n + x, n) WHERE id = 3
theirs: UPDATE t SET n = n + 1
conflicts: cell,t,[1],n
want: SELECT n FROM t WHERE id > 1 => 14 / 12

== add leaves a row that both typed in again, with other numbers
main: CREATE TABLE t (s TEXT, sp TEXT, n COUNTER, PRIMARY KEY (s, sp)); INSERT INTO t VALUES ('S1', 'midge', 30)
ours: DELETE FROM t; INSERT INTO t VALUES ('S1', 'fly', 30), ('S2', 'heron', 1)
theirs: DELETE FROM t; INSERT INTO t VALUES ('S1', 'fly', 31), ('S2', 'heron', 1)
conflicts: cell,t,["S1","fly"],n / cell,t,["S2","heron"],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM t => {30|31} / 1

== a tally that was emptied and refilled, in a table that is dropped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: DROP TABLE t
conflicts: schema,t,-,-

== a tally that was emptied and refilled, against a new type and a typed value
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: ALTER TABLE t ALTER COLUMN n TYPE INTEGER; UPDATE t SET n = 0
conflicts: cell,t,[1],n

== a tally that was emptied and refilled, against a new key and a typed value
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (id, v); UPDATE t SET n = 0
conflicts: cell,t,[1,0],n

== a tally that was emptied and refilled, in a column that is renamed
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: ALTER TABLE t RENAME n TO m
conflicts:
want: SELECT m FROM t => 3

== two sightings add up where only one side deleted a row
main: CREATE TABLE t (sample TEXT, species TEXT, n COUNTER, PRIMARY KEY (sample, species)); INSERT INTO t VALUES ('S1', 'midge', 30)
ours: DELETE FROM t; INSERT INTO t VALUES ('S2', 'heron', 1)
theirs: INSERT INTO t VALUES ('S2', 'heron', 1)
conflicts: cell,t,["S2","heron"],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM t => 2

== a tally that was emptied and refilled after its own side's new key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (id, v)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
theirs: UPDATE t SET n = 0
conflicts: cell,t,[1,0],n

== a tally that was emptied and refilled before its own side gave the key another type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
ours: ALTER TABLE t ALTER COLUMN id TYPE TEXT
theirs: UPDATE t SET n = 0
conflicts: cell,t,["1"],n

== a tally that was emptied and refilled before its own side gave the table its first key
main: CREATE TABLE t (id INTEGER, n COUNTER); INSERT INTO t VALUES (1, 3)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3
ours: ALTER TABLE t ADD PRIMARY KEY (id)
theirs: UPDATE t SET n = 0
conflicts: cell,t,[1],n

== a tally that was emptied and refilled in the commit of its own side's new key
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v INTEGER); INSERT INTO t VALUES (1, 3, 0)
ours: UPDATE t SET n = 0; UPDATE t SET n = n + 3; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (id, v)
theirs: UPDATE t SET n = 0
conflicts: cell,t,[1,0],n

== additions before and after a new key, in one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, tag INTEGER, n COUNTER); INSERT INTO t VALUES (1, 2, 10), (2, 1, 20)
ours: UPDATE t SET n = n + 3 WHERE id = 1; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (tag); UPDATE t SET n = n + 4
theirs: UPDATE t SET n = n + 100
conflicts:
want: SELECT n FROM t ORDER BY id => 117 / 124

== an addition, and a typed count under the key that the first row had
main: CREATE TABLE t (id INTEGER PRIMARY KEY, tag INTEGER, n COUNTER); INSERT INTO t VALUES (1, 2, 10), (2, 1, 20)
ours: UPDATE t SET n = n + 3 WHERE id = 1; UPDATE t SET n = 23 WHERE id = 2; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (tag)
theirs: UPDATE t SET n = n + 100
conflicts: cell,t,[1],n
want: SELECT n FROM t WHERE id = 1 => 113

== an addition before a new key, in one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, tag INTEGER, n COUNTER); INSERT INTO t VALUES (1, 2, 10), (2, 1, 20)
ours: UPDATE t SET n = n + 3 WHERE id = 1; ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (tag)
theirs: UPDATE t SET n = n + 100
conflicts:
want: SELECT n FROM t ORDER BY id => 113 / 120

== an addition before the key gets another type, in one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = n + 3; ALTER TABLE t ALTER COLUMN id TYPE TEXT
theirs: UPDATE t SET n = n + 100
conflicts:
want: SELECT n FROM t => 113

== an addition and an edit before a plain rebuild, in one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT, n COUNTER); INSERT INTO t VALUES (1, 'wier', NULL, 3), (2, 'ford', NULL, 5)
ours: UPDATE t SET n = n + 10, name = 'weir' WHERE id = 1; CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, note TEXT, n COUNTER);
  INSERT INTO new SELECT * FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET n = n + 100, note = 'deep' WHERE id = 1
conflicts:
want: SELECT * FROM t => 1,weir,deep,113 / 2,ford,-,5

== a row is replaced before a plain rebuild, in one commit
main: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 3)
ours: REPLACE INTO t VALUES (1, 'ford', 3); CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT NOT NULL, n COUNTER);
  INSERT INTO new SELECT * FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t
theirs: UPDATE t SET n = n + 100
conflicts: tangle,t,[1],-

== equal additions to an INTEGER may be two
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10), (4, 10), (5, 10)
ours: UPDATE t SET n = n + 1 WHERE id <> 4; UPDATE t SET n = 11 WHERE id = 4
theirs: UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET n = n + 2 WHERE id = 2; UPDATE t SET n = 11 WHERE id IN (3, 4)
conflicts: cell,t,[1],n / cell,t,[2],n / cell,t,[3],n
do: UPDATE trail_conflicts SET take = iif(row_key = '[3]', 'ours', 'add')
done:
want: SELECT n FROM t => 12 / 13 / 11 / 11 / 11

== two upserts that start an INTEGER may be two
main: CREATE TABLE t (species TEXT PRIMARY KEY, n INTEGER)
ours: INSERT INTO t VALUES ('heron', 1) ON CONFLICT DO UPDATE SET n = n + 1
theirs: INSERT INTO t VALUES ('heron', 1) ON CONFLICT DO UPDATE SET n = n + 1
conflicts: cell,t,["heron"],n
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT n FROM t => 2

== equal inserts clash in their counts, but not in a species, a reference or a zero
main: CREATE TABLE species (id INTEGER PRIMARY KEY, legs INTEGER);
  CREATE TABLE counts (trap TEXT PRIMARY KEY, species INTEGER REFERENCES species, n INTEGER)
ours: INSERT INTO species VALUES (7, 2); INSERT INTO counts VALUES ('a', 7, 1), ('b', 7, 0), ('c', 7, NULL)
theirs: INSERT INTO species VALUES (7, 2); INSERT INTO counts VALUES ('a', 7, 1), ('b', 7, 0), ('c', 7, NULL), ('d', 7, 4)
conflicts: cell,counts,["a"],n
do: UPDATE trail_conflicts SET take = 'add'
done:
want: SELECT n FROM counts => 2 / 0 / - / 4
