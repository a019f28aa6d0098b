#!/usr/bin/env bash
# M41. Ana and Ben both empty a tally of 3, and Ben adds 3. He takes his last commit back with undo, and commits it again.
# Expected: a clash, whether he had made one commit or two. Control: no undo.
. "$(dirname "$0")/../lib.sh"
for first in edit enter; do
  afresh
  start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES ('T1', 3, NULL)" ben
  send office "UPDATE traps SET n = 0"
  $first ben "UPDATE traps SET n = 0"; edit ben "UPDATE traps SET n = n + 3, note = 'three more'"
  [ "$CONTROL" = 1 ] || { must on ben undo; must on ben commit -m "A better message"; }
  has_to_wait ben "SELECT n FROM traps"
done
