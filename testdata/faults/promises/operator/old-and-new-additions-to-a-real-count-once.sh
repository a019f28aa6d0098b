# T101. Ana adds 1.5 with 0.5.0, and Ben adds 1.5 with the new program.
# Right: they clash. Wrong: 10 becomes 11.5. In the control both add after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE catches (id INTEGER PRIMARY KEY, kg REAL); INSERT INTO catches VALUES (1, 10)" ana ben
triggered || new
edit ana "UPDATE catches SET kg = kg + 1.5"
new
edit ben "UPDATE catches SET kg = kg + 1.5"
must on ana sync
run on ben sync
((code != 3)) || right "it waits"
want "whether the weight is 13" "$(ask ben "SELECT kg = 13 FROM catches")" 1
