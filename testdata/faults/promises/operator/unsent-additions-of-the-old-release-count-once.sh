# T62. Ana and Ben each run n = n + 1 on an INTEGER with 0.5.0, and sync only after the upgrade. The changelog says that those clash.
# Wrong: the new program makes them one, and verify --merges lists nothing. In the control Ben adds after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 10)" ana ben
edit ana "UPDATE counts SET n = n + 1"
triggered || new
edit ben "UPDATE counts SET n = n + 1"
new
must on ana sync
run on ben sync
((code != 3)) || right "it waits"
run on ben verify --merges
want "the count" "$(ask ben "SELECT n FROM counts")" 12
