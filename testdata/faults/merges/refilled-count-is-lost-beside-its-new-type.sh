#!/usr/bin/env bash
# M2. Ana and Ben both empty a tally of 3. Ben adds 3, and makes the column a REAL.
# Expected: a clash, whichever syncs first. Control: he keeps the type.
. "$(dirname "$0")/../lib.sh"
for order in "office ben" "ben office"; do
  set -- $order; afresh; echo "$1 syncs first"
  start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 3)" ben
  edit office "UPDATE traps SET n = 0"
  edit ben "UPDATE traps SET n = 0"; edit ben "UPDATE traps SET n = n + 3"
  edit ben "$(pick "ALTER TABLE traps ALTER COLUMN n TYPE REAL" "ALTER TABLE traps ADD note TEXT")"
  must on $1 sync
  has_to_wait $2 "SELECT CAST(n AS INTEGER) FROM traps"
done
