#!/usr/bin/env bash
# Ben deletes the weir, with about as many samples as a commit lists. The office keeps the weir. Expected: all of them are back.
. "$(dirname "$0")/../lib.sh"
for count in 4096 4097 4099; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL);
    CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE);
    INSERT INTO samples VALUES $(seq -s, -f '(%g, 1)' $count)" ben
  edit ben "DELETE FROM sites"
  send office "UPDATE sites SET note = 'dry'"
  clashing ben sync; must on office sync; settle ours
  gives office "SELECT count(*) FROM samples" $count
done
