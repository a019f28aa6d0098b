#!/usr/bin/env bash
# M2. Ana and Ben both empty a tally of 3. Ben adds 3, and gives the table a new key.
# Expected: a clash, whichever syncs first. Control: he keeps the key.
. "$(dirname "$0")/../lib.sh"
for order in "office ben" "ben office"; do
  set -- $order; afresh; echo "$1 syncs first"
  start "CREATE TABLE traps (id TEXT PRIMARY KEY, site INTEGER, n COUNTER); INSERT INTO traps VALUES ('T1', 1, 3)" ben
  edit office "UPDATE traps SET n = 0"
  edit ben "UPDATE traps SET n = 0"; edit ben "UPDATE traps SET n = n + 3"
  edit ben "$(pick "ALTER TABLE traps DROP PRIMARY KEY; ALTER TABLE traps ADD PRIMARY KEY (id, site)" "ALTER TABLE traps ADD note TEXT")"
  must on $1 sync
  has_to_wait $2 "SELECT n FROM traps"
done
