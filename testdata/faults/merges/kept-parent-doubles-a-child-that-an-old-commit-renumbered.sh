#!/usr/bin/env bash
# With 0.4.0, Ben renumbers a sample and then deletes or replaces the weir, which empties its site. The office keeps the weir.
# Expected: the sample is there once, at the weir. Control: he has the present release.
[ -z "$OLD4" ] || OLD4=$(realpath "$OLD4")
. "$(dirname "$0")/../lib.sh"
[ -n "$OLD4" ] || broke "OLD4 must be the program of 0.4.0"
his=$(pick "$OLD4" "$T")
for ending in "DELETE FROM sites" "REPLACE INTO sites VALUES (1, 'ford')"; do
  afresh
  T=$his start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
    CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE SET NULL, n INTEGER);
    INSERT INTO samples VALUES (1, 1, 16)" ben
  T=$his edit ben "UPDATE samples SET id = 2"
  T=$his edit ben "$ending"
  send office "UPDATE sites SET note = 'dry'"
  clashing ben sync; must on office sync; settle ours
  gives office "SELECT site, n FROM samples" 1,16
done
