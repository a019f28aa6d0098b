== three laptops on one cell
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
ben: UPDATE t SET n = 15
caz: UPDATE t SET n = 16
conflicts of ana ben caz: cell,t,[1],n / cell,t,[1],n / cell,t,[1],n
want: SELECT source, ours, theirs, our_author, their_author FROM trail_conflicts => ana,12,14,ours,ana / ben,12,15,ours,ben / caz,12,16,ours,caz
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, ours, theirs, our_author FROM trail_conflicts => ben,14,15,ana / caz,14,16,ana
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, ours, theirs FROM trail_conflicts => caz,15,16
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT n FROM t => 15

== a value is asked for again once an earlier one has changed ours, even if the two are equal
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
ben: UPDATE t SET n = 15
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET value = 20
want: SELECT source, ours, theirs FROM trail_conflicts => ben,20,15
do: UPDATE trail_conflicts SET value = 20
done:
want: SELECT n FROM t => 20

== two equal sums are two, whatever the column's type
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, c COUNTER)
ours: INSERT INTO t VALUES (1, 1, 1)
ana: INSERT INTO t VALUES (1, 2, 1)
ben: INSERT INTO t VALUES (1, 2, 1)
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n / cell,t,[1],c / cell,t,[1],c
do: UPDATE trail_conflicts SET value = ours + theirs
want: SELECT source, ours, theirs FROM trail_conflicts => ben,3,2 / ben,2,1
do: UPDATE trail_conflicts SET value = ours + theirs
done:
want: SELECT n, c FROM t => 5,3

== a branch that did as ours did is asked once that is decided against
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
ben: UPDATE t SET n = 12
conflicts of ana ben: cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, ours, theirs FROM trail_conflicts => ben,14,12

== two waiting branches clash with each other
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, ring TEXT UNIQUE); INSERT INTO t VALUES (1, 9, NULL)
ours: INSERT INTO t VALUES (9, 0, NULL)
ana: UPDATE t SET n = 14; INSERT INTO t VALUES (2, 0, 'k')
ben: UPDATE t SET n = 15; INSERT INTO t VALUES (3, 0, 'k')
conflicts of ana ben: cell,t,[1],n / unique,t,[2],ring / unique,t,[3],ring
want: SELECT source, our_author, their_author FROM trail_conflicts => ben,ana,ben / ben,ana,- / ben,-,ben
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT id, n FROM t => 1,14 / 2,0 / 9,0

== ours is what later branches have made of the cell
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9), (2, 8)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
ben marks ours:
ben: UPDATE t SET n = 13 WHERE id = 1; DELETE FROM t WHERE id = 2
conflicts of ana ben: cell,t,[1],n / cell,t,[2],n
want: SELECT ours, theirs, our_author FROM trail_conflicts => 13,14,- / -,14,-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, kind, ours FROM trail_conflicts => ben,cell,14 / ben,delete,{"id":2,"n":14}

== one branch edits a cell and another deletes its row
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9), (2, 8), (3, 7)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
ben: DELETE FROM t
conflicts of ana ben: delete,t,[1],- / cell,t,[1],n / delete,t,[2],- / cell,t,[2],n / delete,t,[3],- / cell,t,[3],n
do: UPDATE trail_conflicts_t SET take = 'theirs' WHERE id = 1
do: UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'cell'
want: SELECT id, kind, ours ->> 'n', theirs, our_author FROM trail_conflicts_t => 1,delete,14,-,ana / 2,delete,14,-,ana / 3,delete,14,-,ana
do: UPDATE trail_conflicts_t SET take = iif(id = 2, 'theirs', 'ours')
done:
want: SELECT * FROM t => 1,14 / 3,14

== each branch that wrote in a dropped column or table is asked about
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t DROP a; DROP TABLE u
ana: UPDATE t SET a = 1 WHERE id = 1; INSERT INTO u VALUES (1)
ben: UPDATE t SET a = 2 WHERE id = 2; INSERT INTO u VALUES (2)
caz: UPDATE t SET b = 3
conflicts of ana ben caz: schema,t,-,a / schema,t,-,a / schema,u,-,- / schema,u,-,-
do: UPDATE trail_conflicts SET take = iif(source = 'ana', 'ours', 'theirs')
done:
want: SELECT * FROM t LEFT JOIN u USING (id) => 1,0,3 / 2,2,3
want: SELECT * FROM u => 2

== a later branch renames what is in conflict, and drops some of it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0)
ours: UPDATE t SET a = 1, b = 1
ana: UPDATE t SET a = 2, b = 2
ben marks ours:
ben: ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO c; ALTER TABLE t RENAME TO u
conflicts of ana ben: cell,t,[1],a / cell,u,[1],c
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, kind, column_name FROM trail_conflicts => ben,schema,a
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM u => 1,2

== a constraint is asked about though a later branch mends it, and branches share commits
main: CREATE TABLE p (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO p VALUES (1, 0), (2, 0); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p)
ours: DELETE FROM p WHERE id = 2
ana: INSERT INTO c VALUES (1, 2); UPDATE p SET n = n + 1 WHERE id = 1
ben marks ana:
ben: UPDATE c SET p = 1; UPDATE p SET n = n + 1 WHERE id = 1
conflicts of ana ben ana: foreign_key,c,[1],p
do: UPDATE p SET n = 5 WHERE id = 9
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT source, kind, ours, theirs FROM trail_conflicts => ben,cell,2,1
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM p, c => 1,2,1,1 / 2,0,1,1

== a key that an earlier branch corrected, or that ours did
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)
ours: UPDATE t SET id = 11 WHERE id = 1; UPDATE t SET id = 13 WHERE id = 3; UPDATE t SET id = 15 WHERE id = 5
ana: UPDATE t SET id = 12 WHERE id = 2; DELETE FROM t WHERE id = 4
ben marks ours:
ben: DELETE FROM t WHERE id = 13
caz: DELETE FROM t
conflicts of ana ben caz: delete,t,[1],- / delete,t,[2],- / delete,t,[5],-
want: SELECT ours ->> 'id', our_author FROM trail_conflicts => 11,ours / 12,ana / 15,ours

== keeping a parent keeps the child that a later branch gave it
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'a'); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p)
ours: UPDATE p SET name = 'b'
ana: DELETE FROM p
ben: INSERT INTO c VALUES (7, 1)
conflicts of ana ben: delete,p,[1],-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM c => 7,1

== deleting a parent asks about the child that a later branch gave it
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'a'); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p)
ours: UPDATE p SET name = 'b'
ana: DELETE FROM p
ben: INSERT INTO c VALUES (7, 1)
conflicts of ana ben: delete,p,[1],-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT kind, source, row_key, their_author FROM trail_conflicts => foreign_key,ben,[7],ben
want: SELECT * FROM c => 7,1

== each count in a deleted row is taken or turned down by itself, whichever is decided first
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10), (4, 10), (5, 10)
ours: DELETE FROM t
ana: UPDATE t SET n = n + iif(id = 1, 2, 1)
ben: UPDATE t SET n = n + 2
conflicts of ana ben: delete,t,[1],- / delete,t,[1],- / delete,t,[2],- / delete,t,[2],- / delete,t,[3],- / delete,t,[3],-
  / delete,t,[4],- / delete,t,[4],- / delete,t,[5],- / delete,t,[5],-
do: UPDATE trail_conflicts_t SET take = CASE id WHEN 2 THEN 'ours' WHEN 4 THEN 'base' ELSE 'theirs' END WHERE source = 'ben'
do: UPDATE trail_conflicts_t SET take = CASE id WHEN 3 THEN 'ours' WHEN 4 THEN 'base' ELSE 'theirs' END
want: SELECT id, source, base, ours, theirs FROM trail_conflicts_t => 1,ben,12,12,14 / 2,ben,11,11,13 / 4,ben,-,10,12 / 5,ben,11,11,13
do: UPDATE trail_conflicts_t SET take = iif(id IN (2, 4), 'ours', 'theirs')
done:
want: SELECT * FROM t => 1,14 / 2,11 / 3,12 / 4,10 / 5,13

== ours leaves a later branch's decision alone
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, ring INT UNIQUE); INSERT INTO t VALUES (1, 9, 9)
ours: UPDATE t SET n = 12, ring = 12
ana: UPDATE t SET n = 14, ring = 14
ben: UPDATE t SET n = 15, ring = 15
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n / cell,t,[1],ring / cell,t,[1],ring
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben'
want: SELECT ours, theirs, our_author FROM trail_conflicts => 15,14,ben / 15,14,ben
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT n, ring FROM t => 15,15

== a change that the base was taken against is asked about again, once ours is the base
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, ring INT UNIQUE); INSERT INTO t VALUES (1, 9, 9)
ours: UPDATE t SET n = 12, ring = 12
ana: UPDATE t SET n = 14, ring = 14
ben: UPDATE t SET n = 15, ring = 15
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n / cell,t,[1],ring / cell,t,[1],ring
do: UPDATE trail_conflicts SET take = 'base'
want: SELECT source, ours, theirs FROM trail_conflicts => ben,9,15 / ben,9,15
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT n, ring FROM t => 9,9

== a later branch's count follows the table that is taken whole
main: CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 10), (2, 'marsh', 20)
ours: INSERT INTO t VALUES (3, 'weir', 1)
ana: ALTER TABLE t DROP PRIMARY KEY; ALTER TABLE t ADD PRIMARY KEY (site)
ben: UPDATE t SET n = n + 3 WHERE id = 2
conflicts of ana ben: schema,t,-,-
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 2,marsh,23 / 1,weir,10

== edits by hand and earlier decisions outlast later ones
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, c COUNTER); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0), (4, 0, 0), (5, 0, 0)
ours: UPDATE t SET n = 1
ana: UPDATE t SET n = 2, c = 1 WHERE id < 3
ben: DELETE FROM t WHERE id IN (3, 4); UPDATE t SET c = 2 WHERE id = 5
conflicts of ana ben: cell,t,[1],n / cell,t,[2],n / delete,t,[3],- / delete,t,[4],-
do: UPDATE trail_conflicts_t SET value = 7 WHERE id = 1
do: UPDATE t SET c = c + 10; DELETE FROM t WHERE id IN (2, 4); ALTER TABLE t RENAME n TO m
refuse: UPDATE trail_conflicts_t SET take = 'theirs' WHERE id = 3
refuse: UPDATE trail_conflicts_t SET take = 'theirs' WHERE id = 2
do: UPDATE t SET c = c - 10 WHERE id = 3
do: UPDATE trail_conflicts_t SET take = 'theirs' WHERE id = 3
want: SELECT id FROM trail_conflicts_t => 2 / 4
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT id, m, c FROM t => 1,7,11 / 5,1,12
want: SELECT row_key, take FROM trail_resolutions => [1],value / [2],ours / [3],theirs / [4],ours

== what was turned down in a dropped column or table is asked about again, once an earlier branch brings that back
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE u (id INTEGER PRIMARY KEY)
ours: ALTER TABLE t DROP a; DROP TABLE u
ana: UPDATE t SET a = 1 WHERE id = 1; INSERT INTO u VALUES (1)
ben: UPDATE t SET a = 2 WHERE id = 2; INSERT INTO u VALUES (2)
conflicts of ana ben: schema,t,-,a / schema,t,-,a / schema,u,-,- / schema,u,-,-
do: UPDATE trail_conflicts SET take = iif(source = 'ana', 'theirs', 'ours')
want: SELECT source, kind, table_name, row_key FROM trail_conflicts => ben,cell,t,[2] / ben,schema,u,-
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,1 / 2,0
want: SELECT * FROM u => 1

== a later branch gives the key a type that a row in conflict doesn't fit
main: CREATE TABLE t (k TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('1', 0), ('x', 0)
ours: DELETE FROM t WHERE k = 'x'
ana: UPDATE t SET n = 1
ben marks ours:
ben: ALTER TABLE t ALTER COLUMN k TYPE INTEGER
conflicts of ana ben: delete,t,["x"],-
do: UPDATE trail_conflicts SET take = 'ours' WHERE source = 'ana'
done:
want: SELECT typeof(k), n FROM t => integer,1

== a key that was corrected by hand is still a move after a decision
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, c COUNTER); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)
ours: DELETE FROM t WHERE id = 1
ana: UPDATE t SET c = c + 1
ben: UPDATE t SET c = c + 2
conflicts of ana ben: delete,t,[1],- / delete,t,[1],-
do: UPDATE t SET id = 12 WHERE id = 2
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT id, c FROM t => 1,3 / 12,3

== an edit by hand doesn't disturb the counts of rows that a branch moved
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20), (9, 0)
ours: UPDATE t SET id = 4 WHERE id = 1
ana: UPDATE t SET id = 6 WHERE id = 1; UPDATE t SET id = 4 WHERE id = 2
ben: UPDATE t SET n = n + 1 WHERE id = 9
caz: DELETE FROM t WHERE id = 9
conflicts of ana ben caz: tangle,t,[1],- / delete,t,[9],-
do: INSERT INTO t VALUES (20, 7)
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ana'
do: UPDATE t SET n = n + 100 WHERE id = 4
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 4,120 / 6,10 / 9,1 / 20,7

== an edit by hand doesn't disturb the counts of rows that a later branch swapped
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20), (9, 0)
ours: DELETE FROM t WHERE id = 9
ana: UPDATE t SET n = n + 1 WHERE id = 9
ben: UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3
caz: UPDATE t SET n = n + 1 WHERE id = 9
conflicts of ana ben caz: delete,t,[9],- / delete,t,[9],-
do: INSERT INTO t VALUES (20, 7)
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,20 / 2,10 / 9,2 / 20,7

== a view gets back a dropped column, in a table that another branch gave a new key
main: CREATE TABLE s (a INT PRIMARY KEY, c INT); INSERT INTO s VALUES (7, 70), (9, 90)
ours: ALTER TABLE s DROP c; INSERT INTO s VALUES (8)
ben: ALTER TABLE s ADD k UUID DEFAULT (uuid()); ALTER TABLE s DROP PRIMARY KEY; ALTER TABLE s ADD PRIMARY KEY (k)
caz: CREATE VIEW v AS SELECT a, c FROM s
conflicts of ben caz: schema,v,-,-
do: UPDATE trail_conflicts SET take = 'theirs'
want: SELECT * FROM v ORDER BY a => 7,70 / 8,- / 9,90
done

== a child is asked about though a later branch puts another parent under its key
main: CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO p VALUES (1, 'old'); CREATE TABLE c (id INTEGER PRIMARY KEY, p INT REFERENCES p)
ours: DELETE FROM p
ana: INSERT INTO c VALUES (7, 1)
ben marks ours:
ben: INSERT INTO p VALUES (1, 'new')
conflicts of ana ben: foreign_key,c,[7],p
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT name, (SELECT count(*) FROM c) FROM p => new,0

== an answer meets a decision that a later branch has about the same cell
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 9)
ours: UPDATE t SET n = 12
ana: UPDATE t SET n = 14
work: UPDATE t SET n = 15
ben marks ours:
ben merges work: UPDATE trail_conflicts SET take = 'theirs'
conflicts of ana ben: cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'ours' WHERE source = 'ana'
want: SELECT source, base, ours, theirs FROM trail_conflicts => ben,-,12,15

== ours is listed as a later branch's answer has left it
main: CREATE TABLE t (id INTEGER PRIMARY KEY, a INT, b INT, n COUNTER); INSERT INTO t VALUES (1, 10, 10, 10)
ours: UPDATE t SET a = 20, b = 20, n = 20
ana: UPDATE t SET a = 30, b = 30, n = n + 3
ben: UPDATE t SET a = 40, b = 40, n = n + 4
conflicts of ana ben: cell,t,[1],a / cell,t,[1],a / cell,t,[1],b / cell,t,[1],b / cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben' AND column_name = 'a'
do: UPDATE trail_conflicts SET value = 35 WHERE source = 'ben' AND column_name = 'b'
do: UPDATE trail_conflicts SET take = 'add' WHERE source = 'ben' AND column_name = 'n'
want: SELECT ours, our_author FROM trail_conflicts => 40,ben / 35,- / 24,-
do: UPDATE trail_conflicts SET value = ours + theirs - base WHERE column_name = 'n'
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,40,35,27

== a count that is typed with a later branch's addition in sight doesn't get it twice
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10)
ours: UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET n = 11 WHERE id = 2
ana: UPDATE t SET n = 30
ben: UPDATE t SET n = n + 4
conflicts of ana ben: cell,t,[1],n / cell,t,[2],n / cell,t,[2],n
do: UPDATE trail_conflicts SET take = 'add' WHERE source = 'ben'
want: SELECT ours FROM trail_conflicts => 15 / 15
do: UPDATE trail_conflicts SET value = ours + theirs - base
do: UPDATE trail_conflicts SET take = 'add'
want: SELECT source, base, ours, theirs FROM trail_conflicts => ben,14,35,14 / ben,14,35,14
do: UPDATE trail_conflicts SET value = ours + theirs - base
done:
want: SELECT n FROM t => 35 / 35

== an addition that was in a typed count is no longer in it once a side has replaced that
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = n + 1
ana: UPDATE t SET n = 30
ben: UPDATE t SET n = n + 2
caz: UPDATE t SET n = n + 4
conflicts of ana ben caz: cell,t,[1],n
do: UPDATE trail_conflicts SET value = 100
do: UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'ben'
want: SELECT source, base, ours, theirs FROM trail_conflicts => caz,12,12,16
do: UPDATE trail_conflicts SET value = ours + theirs - base
done:
want: SELECT n FROM t => 16

== a count that is typed twice has a later branch's addition in it once
main: CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)
ours: UPDATE t SET n = n + 1
ana: UPDATE t SET n = 20
ben: UPDATE t SET n = 30
caz: UPDATE t SET n = n + 2
conflicts of ana ben caz: cell,t,[1],n / cell,t,[1],n
do: UPDATE trail_conflicts SET value = ours + theirs - base WHERE source = 'ben'
do: UPDATE trail_conflicts SET value = ours + theirs - base WHERE source = 'ana'
want: SELECT source, base, ours, theirs FROM trail_conflicts => ben,30,43,30 / caz,12,43,12
refuse: UPDATE trail_conflicts SET take = 'base' WHERE source = 'caz'
do: UPDATE trail_conflicts SET value = ours + theirs - base
done:
want: SELECT n FROM t => 43

== ours for a broken constraint is not changed unasked by a later branch
main: CREATE TABLE t (id INTEGER PRIMARY KEY, lo INT, hi INT, CHECK (lo <= hi)); INSERT INTO t VALUES (1, 1, 9)
ours: UPDATE t SET lo = 5
ana: UPDATE t SET hi = 3
ben: UPDATE t SET hi = 7
conflicts of ana ben: check,t,[1],- / cell,t,[1],hi
want: SELECT ours ->> 'hi' FROM trail_conflicts WHERE source = 'ana' => 9
do: UPDATE trail_conflicts SET take = 'ours' WHERE source = 'ana'
want: SELECT * FROM t => 1,5,9
want: SELECT source, ours, theirs FROM trail_conflicts => ben,9,7
do: UPDATE trail_conflicts SET take = 'theirs'
done:
want: SELECT * FROM t => 1,5,7

== a row that ours has mended is not deleted unasked by a later branch
main: CREATE TABLE t (id INTEGER PRIMARY KEY, ring INT UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2)
ours: UPDATE t SET ring = 7 WHERE id = 1
ana: UPDATE t SET ring = 7 WHERE id = 2
ben: DELETE FROM t WHERE id = 2
conflicts of ana ben: unique,t,[1],ring / delete,t,[2],- / unique,t,[2],ring
do: UPDATE trail_conflicts SET take = 'ours' WHERE source = 'ana'
want: SELECT * FROM t => 1,7 / 2,2
want: SELECT source, kind FROM trail_conflicts => ben,delete

== ours for a broken constraint shows and keeps a later branch's change to another cell
main: CREATE TABLE t (id INTEGER PRIMARY KEY, lo INT, hi INT, note TEXT, CHECK (lo <= hi)); INSERT INTO t VALUES (1, 1, 9, 'old')
ours: UPDATE t SET lo = 5
ana: UPDATE t SET hi = 3
ben: UPDATE t SET note = 'new'
conflicts of ana ben: check,t,[1],-
want: SELECT ours ->> 'hi', ours ->> 'note' FROM trail_conflicts => 9,new
do: UPDATE trail_conflicts SET take = 'ours'
done:
want: SELECT * FROM t => 1,5,9,new
