# J32. A user's trigger writes to a log, whose own trigger writes to a survey's table. A refresh fires both, and that is later committed.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, edits INTEGER); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)"
must on office link f.sqlite
count="UPDATE t SET edits = edits + 1 WHERE id = new.id"
must sqlite3 f.sqlite "CREATE TABLE audit (id); CREATE TRIGGER counts AFTER INSERT ON audit BEGIN $count; END;
  CREATE TRIGGER logs AFTER UPDATE OF n ON t BEGIN $(pick "INSERT INTO audit VALUES (new.id)" "$count"); END"
edit office "UPDATE t SET n = 5 WHERE id = 1"
must sqlite3 f.sqlite "UPDATE t SET n = 7 WHERE id = 2"
run on office commit -m edits
want "the rows" "$(ask office "SELECT * FROM t")" "1,5,0 2,7,1"
