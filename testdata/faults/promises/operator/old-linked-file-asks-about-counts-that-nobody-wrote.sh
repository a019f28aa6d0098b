# T69. In a file that was linked under 0.5.0, an edit of a note clashes over the row's COUNTER, however often the new program has refreshed it.
# In the control the file is linked after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, herons COUNTER, note TEXT); INSERT INTO sites VALUES (1, 0, NULL)" ana
triggered || new
must on office link "$W/f.sqlite"
new
for _ in 1 2; do save ana "UPDATE sites SET herons = herons + 1"; must on office sync; done
lite f.sqlite "UPDATE sites SET note = 'dry'"
run on office sync
want "the exit code" "$code" 0
