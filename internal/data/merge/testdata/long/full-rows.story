== two new columns, for only one of which a row has room
main: CREATE TABLE t (id INTEGER PRIMARY KEY, image BLOB); INSERT INTO t VALUES (1, zeroblob(16 * 1024 * 1024 - 50))
ours: ALTER TABLE t ADD COLUMN a TEXT DEFAULT 'thirty letters, give or take'
theirs: ALTER TABLE t ADD COLUMN b TEXT DEFAULT 'thirty letters, give or take'
conflicts: schema,t,-,-

== two cells that are too large for one row
main: CREATE TABLE p (id INTEGER PRIMARY KEY, front BLOB, back BLOB, note TEXT, n COUNTER); INSERT INTO p (id, n) VALUES (1, 0)
ours: UPDATE p SET back = zeroblob(8400000), note = 'ours', n = n + 1
theirs: UPDATE p SET front = zeroblob(8400001), n = n + 2
conflicts: size,p,[1],front / size,p,[1],back
refuse: UPDATE trail_conflicts SET value = coalesce(ours, theirs)
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT length(front), length(back), note, n FROM p => 8400001,-,ours,3

== a cell conflict whose one side would not fit beside the other's cell
main: CREATE TABLE p (id INTEGER PRIMARY KEY, front BLOB, back BLOB); INSERT INTO p (id) VALUES (1)
ours: UPDATE p SET back = zeroblob(8400000), front = x'01'
theirs: UPDATE p SET front = zeroblob(8400001)
conflicts: cell,p,[1],front / size,p,[1],back
do: UPDATE trail_conflicts SET take = '{theirs}'
done:
want: SELECT length(front), length(back) FROM p => 8400001,-

== a new column's default in a row that is full
main: CREATE TABLE p (id INTEGER PRIMARY KEY, photo BLOB)
ours: ALTER TABLE p ADD note TEXT DEFAULT 'not looked at by anyone yet'
theirs: INSERT INTO p VALUES (1, zeroblob(16777200))
conflicts: schema,p,-,-
do: UPDATE trail_conflicts SET take = '{theirs}'
want: SELECT length(photo) FROM p => 16777200
done
