# T65. 0.5.0 missed an edit of a large linked table that was made with triggers off (I5). After the upgrade the file is still called up to date.
# Right: the new program takes it. In the control that makes the first sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s SELECT value, 0 FROM generate_series(1, 100001)"
must on office link "$W/f.sqlite"
must sqlite3 f.sqlite "UPDATE s SET n = 1 WHERE id = 1" ".dbconfig enable_trigger off" "UPDATE s SET n = 1 WHERE id = 2"
triggered || new
must on office sync
new
run on office sync; run on office link
want "the edited rows" "$(ask office "SELECT id FROM s WHERE n = 1")" "1 2"
