# T62. Ana and Ben each run n = n + 1 on an INTEGER with 0.5.0, and commit only after the upgrade. Right: those clash, and their later equal
# corrections of another row don't. In the control they add after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 10), (2, 150)" ana ben
triggered || new
for n in ana ben; do must on $n sql "UPDATE counts SET n = n + 1 WHERE id = 1"; done
new
for n in ana ben; do must on $n fetch; must on $n commit -m counted; edit $n "UPDATE counts SET n = 15 WHERE id = 2"; done
must on ana sync; run on ben sync
want "the rows that wait" "$(ask ben "SELECT row_key FROM trail_held")" "[1]"
