#!/usr/bin/env bash
# M46. In one commit Ben makes the tag the traps' key, and adds 3 to the second trap. Its tag is the first trap's number. The office adds 2 to the first.
# Expected: both additions count. Control: Ben makes two commits.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id INTEGER PRIMARY KEY, tag INTEGER, n COUNTER); INSERT INTO traps VALUES (1, 2, 10), (2, 1, 10)" ben
$(pick enter edit) ben "ALTER TABLE traps DROP PRIMARY KEY; ALTER TABLE traps ADD PRIMARY KEY (tag)"
edit ben "UPDATE traps SET n = n + 3 WHERE id = 2"
send office "UPDATE traps SET n = n + 2 WHERE id = 1"
lands_with ben "SELECT n FROM traps ORDER BY id" "12 13"
