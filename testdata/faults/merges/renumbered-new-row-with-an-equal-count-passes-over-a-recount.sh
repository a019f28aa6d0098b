#!/usr/bin/env bash
# M77, P37, P48. Bob empties the weir's tally of 1, and counts one more. The office deletes the weir, enters the spring as site 1 with a count
# of 1, and then renumbers the spring to 8. Expected: that waits, since it would drop Bob's sighting. Control: the spring's count is 2.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 1), (2, 'ford', 4)" bob
edit bob "UPDATE sites SET n = 0 WHERE id = 1"
send bob "UPDATE sites SET n = n + 1 WHERE id = 1"
edit office "DELETE FROM sites WHERE id = 1"
edit office "INSERT INTO sites VALUES (1, 'spring', $(pick 1 2))"
edit office "UPDATE sites SET id = 8 WHERE id = 1"
has_to_wait office "SELECT name, n FROM sites WHERE name = 'weir'"
