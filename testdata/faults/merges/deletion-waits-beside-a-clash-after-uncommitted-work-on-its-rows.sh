#!/usr/bin/env bash
# R102, P54. In one commit Ben deletes the ford, and writes a note about the weir, which clashes. Before the deletion he has entered or
# relabelled a sample there whose key is ON DELETE SET NULL or SET DEFAULT, or has renumbered the ford.
# Expected: only the weir waits. Control: he does nothing before the deletion.
. "$(dirname "$0")/../lib.sh"
failed=
# story TITLE ACTION SQL
story() {
  afresh; echo "$1, $2"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'mill', NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER DEFAULT 3 REFERENCES sites ON UPDATE CASCADE ON DELETE $2);
    INSERT INTO samples VALUES ('A', 1), ('C', 2), ('D', 2)" ben
  send office "UPDATE sites SET note = 'dry' WHERE id = 1"
  [ "$CONTROL" = 1 ] || enter ben "$3"
  edit ben "DELETE FROM sites WHERE name = 'ford'; UPDATE sites SET note = 'wet' WHERE id = 1"
  clashing ben sync; must on office sync
  (gives office "SELECT table_name, row_key FROM trail_held" "sites,[1]") || failed+=" $1, $2;"
}
for action in "SET NULL" "SET DEFAULT"; do
  story entered "$action" "INSERT INTO samples VALUES ('X', 2)"
  story relabelled "$action" "UPDATE samples SET label = 'X' WHERE label = 'C'"
done
story renumbered CASCADE "UPDATE sites SET id = 9 WHERE id = 2"
[ -z "$failed" ] || wrong "more waits:$failed"
