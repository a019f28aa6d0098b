# J34. A refresh brings a new column and an edit together. It fires the user's trigger, whose write is later committed.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, edits INTEGER); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)"
must on office link f.sqlite
must sqlite3 f.sqlite "CREATE TRIGGER counts AFTER UPDATE OF n ON t BEGIN UPDATE t SET edits = edits + 1 WHERE id = new.id; END"
edit office "$(pick "ALTER TABLE t ADD COLUMN note TEXT;" "") UPDATE t SET n = 5 WHERE id = 1"
must sqlite3 f.sqlite "UPDATE t SET n = 7 WHERE id = 2"
run on office commit -m edits
want "the rows" "$(ask office "SELECT id, n, edits FROM t")" "1,5,0 2,7,1"
