#!/usr/bin/env bash
# M37. Ben empties a tally of 3, and adds 3. The office changes the type of the table's key, and no count.
# Expected: his work lands, whichever syncs first. Control: the office adds a column.
. "$(dirname "$0")/../lib.sh"
for order in "office ben" "ben office"; do
  set -- $order; afresh; echo "$1 syncs first"
  start "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 3)" ben
  edit office "$(pick "ALTER TABLE traps ALTER COLUMN id TYPE TEXT" "ALTER TABLE traps ADD note TEXT")"
  edit ben "UPDATE traps SET n = 0"; edit ben "UPDATE traps SET n = n + 3"
  must on $1 sync
  lands_with $2 "SELECT n FROM traps" 3
done
