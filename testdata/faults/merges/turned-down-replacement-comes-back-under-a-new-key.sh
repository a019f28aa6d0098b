#!/usr/bin/env bash
# One branch deletes the weir, and another puts the ford in its place. Two merges of those decide otherwise, and the ford is renumbered.
# Expected: the two merges clash, whichever of their two bases is the higher. Control: the ford keeps its key.
. "$(dirname "$0")/../lib.sh"
for longer in deleted replaced; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'pond')"
  must on office branch deleted; must on office branch replaced
  must on office switch $longer; edit office "UPDATE sites SET name = 'pool' WHERE id = 2"
  must on office switch deleted; edit office "DELETE FROM sites WHERE id = 1"; must on office branch without
  must on office switch replaced; edit office "REPLACE INTO sites VALUES (1, 'ford')"; must on office branch with
  must on office switch without; clashing office merge replaced; must on office resolve --ours; must on office commit -m decided
  must on office switch with; clashing office merge deleted; must on office resolve --ours; must on office commit -m decided
  edit office "UPDATE sites SET $(pick "id = 3" "name = 'Ford'") WHERE id = 1"
  # The new key may also come before the decision.
  must on office switch replaced; edit office "UPDATE sites SET $(pick "id = 3" "name = 'Ford'") WHERE id = 1"
  quiet office merge deleted || { must on office resolve --ours; must on office commit -m decided; }
  for pair in "with without" "without with" "replaced without" "without replaced"; do
    must on office switch "${pair% *}"
    quiet office merge "${pair#* }"
    asked office || wrong "$pair gives $(ask office "SELECT * FROM sites") unasked"
    must on office merge --abort
  done
done
