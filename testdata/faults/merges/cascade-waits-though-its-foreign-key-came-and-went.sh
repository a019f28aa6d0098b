#!/usr/bin/env bash
# R100, P39, P59. Ben adds a foreign key, deletes the weir, and drops that key again, in one commit, in three, or in three that undo joins.
# The deletion clashes, and is rejected. Expected: sample A is still at the weir, and under CASCADE his new sample D has landed.
# Under SET NULL it waited too. This has no control.
. "$(dirname "$0")/../lib.sh"
for action in CASCADE "SET NULL"; do
  for join in one apart undo; do
    afresh; echo "$action, $join"
    start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
      CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER); INSERT INTO samples VALUES ('A', 1), ('C', 2)" ben
    send office "UPDATE sites SET note = 'dry' WHERE id = 1"
    for step in "ALTER TABLE samples ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON DELETE $action" \
      "DELETE FROM sites WHERE id = 1; INSERT INTO samples VALUES ('D', 2)" "ALTER TABLE samples DROP CONSTRAINT at_site"; do
      if [ $join = one ]; then enter ben "$step"; else edit ben "$step"; fi
    done
    if [ $join = undo ]; then must on ben undo; must on ben undo; must on ben undo; fi
    clashing ben sync -m work; must on office sync
    must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
    gives office "SELECT label, site FROM samples ORDER BY label" "A,1 C,2$([ "$action" != CASCADE ] || echo " D,2")"
  done
done
