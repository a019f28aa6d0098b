#!/usr/bin/env bash
# R99, P39, P59. Ben brings sample C to the weir in several ways, and deletes the weir. He makes one commit or one for each step,
# and may join those with undo. The deletion clashes, and is rejected. Expected: main still has C and D, each at a site. This has no control.
. "$(dirname "$0")/../lib.sh"
# story ACTION JOIN STEP...
story() {
  local action=$1 join=$2 step; shift 2
  afresh; echo "$action, $join: $*"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE $action, mass INTEGER);
    INSERT INTO samples VALUES ('A', 1, 1), ('C', 2, 3), ('D', 2, 4)" ben
  send office "UPDATE sites SET note = 'dry' WHERE id = 1"
  for step in "$@" "DELETE FROM sites WHERE id = 1"; do
    if [ "$join" = one ]; then enter ben "$step"; else edit ben "$step"; fi
  done
  if [ "$join" = undo ]; then for step in "$@" last; do must on ben undo; done; fi
  clashing ben sync -m work; must on office sync
  must on office review --reject "$(waiting)" -m "The weir stays"; must on office sync
  gives office "SELECT count(site) FROM samples WHERE mass > 1" 2
}
for action in CASCADE "SET NULL"; do
  for join in one undo; do
    story "$action" $join "UPDATE samples SET label = 'E', site = 1 WHERE label = 'C'"
    story "$action" $join "UPDATE samples SET site = 1 WHERE label = 'C'" "UPDATE samples SET label = 'E' WHERE label = 'C'"
    story "$action" $join "DELETE FROM samples WHERE label = 'A'; UPDATE samples SET label = 'A', site = 1 WHERE label = 'C'"
    story "$action" $join "REPLACE INTO samples VALUES ('C', 1, 3)"
    story "$action" $join "UPDATE samples SET label = 'E' WHERE label = 'A'"
    gives office "SELECT count(site) FROM samples" 3
  done
done
