#!/usr/bin/env bash
# B122. Ben names a bird gull. Ana names it heron, or deletes it, and that waits. Ben then does as she did, and the office reviews her branch, which has no clash left.
# Ben, who hasn't heard of that, reverts his second commit. Right: his revert waits, and Ana's work stands meanwhile.
# CONTROL=1: Ana makes her change after the gull has reached her, so that it is never held.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO birds VALUES (1, 'unknown'), (2, 'unknown')" ana ben cy
story() {
  must on ana sync; must on "$1" sync
  save "$1" "UPDATE birds SET name = 'gull' WHERE id = $2"
  if triggered; then clash ana "$3 WHERE id = $2"; else must on ana sync; edit ana "$3 WHERE id = $2"; fi
  must on "$1" sync; save "$1" "$3 WHERE id = $2"
  must on ana sync; must on office sync; must on office review; must on office sync
  must on "$1" revert HEAD; run on "$1" sync
}
story ben 1 "UPDATE birds SET name = 'heron'"
must on office sync; named=$(ask office "SELECT name FROM birds WHERE id = 1")
for branch in $(on office review --list | grep -o '^review/[^ ]*'); do must on office review --reject "$branch" -m "Ana's stays"; done
story cy 2 "DELETE FROM birds"
must on office sync
want "bird 1's name, and the rows of bird 2" "$named $(ask office "SELECT count(*) FROM birds WHERE id = 2")" "heron 0"
