#!/usr/bin/env bash
# M77, P37, P48. Bob empties the weir's tally of 1, and counts one more. The office puts the spring in the weir's place with a count of 1: by
# a refill, by renumbering, or in a table that it makes again. Expected: that waits, since it would drop Bob's sighting. Control: the count is 2.
. "$(dirname "$0")/../lib.sh"
make="CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER)" count=$(pick 1 2)
story() {
  afresh
  start "$make; INSERT INTO sites VALUES (1, 'weir', 1); CREATE TABLE list (name TEXT); INSERT INTO list VALUES ('spring')" bob
  edit bob "UPDATE sites SET n = 0"
  send bob "UPDATE sites SET n = n + 1"
  for sql; do edit office "$sql"; done
  (has_to_wait office "SELECT name, n FROM sites") || { echo "after: $*"; failed=1; }
}
failed=
story "DELETE FROM sites; INSERT INTO sites SELECT 1, name, $count FROM list"
story "DELETE FROM sites" "INSERT INTO sites VALUES (8, 'spring', $count)" "UPDATE sites SET id = 1"
story "DROP TABLE sites" "$make; INSERT INTO sites VALUES (1, 'spring', $count)"
[ -z "$failed" ] || wrong "Bob's sighting is gone"
