== one row that a revert and a restore bring back under two of its keys
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')
first marks main
main: UPDATE sites SET id = 3 WHERE id = 1
main: DELETE FROM sites WHERE id = 3
ours reverts main
theirs restores first sites
conflicts: delete,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM sites => 2,marsh / 3,weir
done

== one row that two reverts bring back, and one side renumbers
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')
main: UPDATE sites SET id = 3 WHERE id = 1
main: DELETE FROM sites WHERE id = 3
ours reverts main
ours: UPDATE sites SET id = 4 WHERE id = 3
theirs reverts main
conflicts: delete,sites,[3],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM sites => 2,marsh / 4,weir
done

== two renumbered rows that two reverts bring back are two rows
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh')
main: UPDATE sites SET id = id + 10
main: DELETE FROM sites WHERE id = 11
first marks main
main: DELETE FROM sites WHERE id = 12
ours reverts first
theirs reverts main
conflicts:
want: SELECT * FROM sites => 11,weir / 12,marsh

== a restore past a key that was used again
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL)
first marks main
main: DELETE FROM sites
main: INSERT INTO sites VALUES (1, 'ford', NULL)
ours restores first
theirs: UPDATE sites SET note = 'shallow'
conflicts: tangle,sites,[1],-
do: UPDATE trail_conflicts SET take = '{ours}'
want: SELECT * FROM sites => 1,weir,-
done

== a restore of edits beside another's edit
main: CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL)
first marks main
main: UPDATE sites SET name = 'wier'; INSERT INTO sites VALUES (2, 'marsh', NULL)
ours restores first
theirs: UPDATE sites SET note = 'shallow' WHERE id = 1
conflicts:
want: SELECT * FROM sites => 1,weir,shallow
