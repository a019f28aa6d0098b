#!/usr/bin/env bash
# One branch deletes the weir, and another puts the ford in its place. Two merges of those decide otherwise, and the ford is renumbered.
# Expected: the two merges clash, whichever of their two bases is the higher. Control: the ford keeps its key.
. "$(dirname "$0")/lib.sh"
for longer in deleted replaced; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'pond')"
  must office branch deleted; must office branch replaced
  must office switch $longer; commit office "UPDATE sites SET name = 'pool' WHERE id = 2"
  must office switch deleted; commit office "DELETE FROM sites WHERE id = 1"; must office branch without
  must office switch replaced; commit office "REPLACE INTO sites VALUES (1, 'ford')"; must office branch with
  must office switch without; clashing office merge replaced; must office resolve --ours; must office commit -m decided
  must office switch with; clashing office merge deleted; must office resolve --ours; must office commit -m decided
  commit office "UPDATE sites SET $(pick "id = 3" "name = 'Ford'") WHERE id = 1"
  # The new key may also come before the decision.
  must office switch replaced; commit office "UPDATE sites SET $(pick "id = 3" "name = 'Ford'") WHERE id = 1"
  quiet office merge deleted || { must office resolve --ours; must office commit -m decided; }
  for pair in "with without" "without with" "replaced without" "without replaced"; do
    must office switch "${pair% *}"
    quiet office merge "${pair#* }"
    asks office || wrong "$pair gives $(ask office "SELECT * FROM sites") unasked"
    must office merge --abort
  done
done
