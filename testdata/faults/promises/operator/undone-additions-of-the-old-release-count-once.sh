# T103. T62 after undo: Ana's n = n + 1 of 0.5.0 is undone and committed again after the upgrade, and Ben types 11.
# Right: they clash, as docs/counts.md says. Wrong: they become one. The control has no undo.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 10)" ana ben
edit ana "UPDATE counts SET n = n + 1"
new
if triggered; then must on ana undo; must on ana commit -m "A better message"; fi
edit ben "UPDATE counts SET n = 11"
must on ana sync
run on ben sync
want "the exit code" $code 3
