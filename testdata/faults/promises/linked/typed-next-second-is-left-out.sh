# J35. Somebody types 10:00:01, with a T, over 10:00:00.6 in a linked file. The edit is left out with a note, and nobody is asked.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
edit office "CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP); INSERT INTO t VALUES (1, '2026-01-01 10:00:00.6')"
must on office link f.sqlite
time=$(pick 10:00:01 10:00:02)
must sqlite3 f.sqlite "UPDATE t SET at = '2026-01-01T$time'; INSERT INTO t VALUES (2, NULL)"
run on office commit -m edits
triggered && clashed && right "a conflict row"
want "the time" "$(ask office "SELECT at FROM t WHERE id = 1")" "2026-01-01 $time"
