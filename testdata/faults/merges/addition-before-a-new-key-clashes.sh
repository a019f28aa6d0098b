#!/usr/bin/env bash
# M46. In one commit Ben adds 3 to a trap, and then widens the table's key. The office adds 2.
# Expected: both additions count. Control: Ben makes two commits.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, site INTEGER, n COUNTER); INSERT INTO traps VALUES (1, 5, 10)" ben
$(pick enter edit) ben "UPDATE traps SET n = n + 3"
edit ben "ALTER TABLE traps DROP PRIMARY KEY; ALTER TABLE traps ADD PRIMARY KEY (id, site)"
send office "UPDATE traps SET n = n + 2"
lands_with ben "SELECT n FROM traps" 15
