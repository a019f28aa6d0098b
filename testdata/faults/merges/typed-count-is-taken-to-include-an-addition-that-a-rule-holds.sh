#!/usr/bin/env bash
# A count is 10. The office adds 1, Ana types 30, Ben adds 2, and Caz adds 4 in a sync that most-rows holds. The curator
# adds up Ana's row while Caz's 4 are still held, and then accepts them. They must count. In the control she accepts first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE tally (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO tally (id, n) VALUES (1, 10), (2, 0), (3, 0)" ana ben caz
must on office rule curators office@example.org
must on office rule most-rows 2
send office "UPDATE tally SET n = n + 1, note = 'office' WHERE id = 1"
edit ana "UPDATE tally SET n = 30 WHERE id = 1"
edit ben "UPDATE tally SET n = n + 2, note = 'ben' WHERE id = 1"
edit caz "UPDATE tally SET n = n + 4"
for name in ana ben caz; do clashing $name sync; done
clashing office review $(on office review --list | grep -o '^review/[^ ]*')
accept() { enter office "UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'rule'"; }
add_up() { enter office "UPDATE trail_conflicts SET value = ours + theirs - base WHERE column_name = 'n'"; }
[ "$CONTROL" = 1 ] && accept
add_up
accept
add_up
add_up
gives office "SELECT n FROM tally WHERE id = 1" 37
