#!/usr/bin/env bash
# Ana empties the weir's count of 3, and adds 3 new sightings. She pulls Ben's new key for it, and he then deletes it.
# He has not seen her sightings, so her pull must clash or her sync must wait. Control: what she pulls is a new name.
. "$(dirname "$0")/../lib.sh"
for change in "UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id" "UPDATE sites SET id = 5 WHERE id = 1" \
  "ALTER TABLE sites ALTER COLUMN id TYPE TEXT" "ALTER TABLE sites DROP PRIMARY KEY; ALTER TABLE sites ADD PRIMARY KEY (name)"; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 3), (2, 'marsh', 0)" ana ben
  edit ana "UPDATE sites SET n = 0 WHERE id = 1; UPDATE sites SET n = n + 3 WHERE id = 1"
  send ben "$(pick "$change" "UPDATE sites SET name = 'old weir' WHERE id = 1")"
  attempt '^$' ana pull
  [ "$ended" = done ] || continue
  send ben "DELETE FROM sites WHERE n = 3"
  has_to_wait ana "SELECT name FROM sites"
done
