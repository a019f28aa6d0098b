# T65. 0.5.0 missed an edit of a large linked table that was made with triggers off (I5). After the upgrade the file is still called up to date.
# Right: the new program finds it. It asks, as about any edit of a file that 0.5.0 has refreshed, and theirs takes it. In the control that makes the first sync.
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
if triggered; then
  exits 3 on office sync
  want "the question" "$(ask office "SELECT row_key, column_name, ours, theirs FROM trail_conflicts")" "[2],n,0,1"
  must on office resolve --theirs
fi
must on office sync -m "The missed edit"; run on office link
must "$T" clone "$W/host" fresh
for laptop in office fresh; do want "the edited rows" "$(ask $laptop "SELECT id FROM s WHERE n <> 0")" "1 2"; done
