#!/usr/bin/env bash
# M37. In one commit the office adds a column to a table's key, and adds 2 to a count. Ben adds 3.
# Expected: both additions count. Control: the office commits in between.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, site INTEGER, n COUNTER); INSERT INTO traps VALUES ('T1', 1, 10)" ben
edit ben "UPDATE traps SET n = n + 3"
$(pick enter edit) office "ALTER TABLE traps DROP PRIMARY KEY; ALTER TABLE traps ADD PRIMARY KEY (id, site)"
send office "UPDATE traps SET n = n + 2"
lands_with ben "SELECT n FROM traps" 15
