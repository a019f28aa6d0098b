# T101. T62 in a REAL: Ana and Ben each add 1.5 with 0.5.0, and sync after the upgrade.
# Right: they clash. Wrong: 10 becomes 11.5. In the control they add after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE catches (id INTEGER PRIMARY KEY, kg REAL); INSERT INTO catches VALUES (1, 10)" ana ben
triggered || new
for who in ana ben; do edit $who "UPDATE catches SET kg = kg + 1.5"; done
new
must on ana sync
run on ben sync
((code != 3)) || right "it waits"
want "whether the weight is 13" "$(ask ben "SELECT kg = 13 FROM catches")" 1
