#!/usr/bin/env bash
# Ben deletes sample A, and then the weir, whose sample B goes by cascade. Ana edits the weir and gives A a jar. Either syncs first.
# The office accepts that A is gone, and then keeps the weir. Expected: only B is back. Control: Ben's deletion of A has landed first.
. "$(dirname "$0")/../lib.sh"
for story in "enter ana ben ours theirs" "edit ana ben ours theirs" "enter ben ana theirs ours" "edit ben ana theirs ours"; do
  read -r step first second hers his <<<"$story"
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE);
    CREATE TABLE jars (code TEXT PRIMARY KEY, sample TEXT REFERENCES samples ON DELETE CASCADE);
    INSERT INTO samples VALUES ('A', 1), ('B', 1), ('C', 2); INSERT INTO jars VALUES ('A', 'A'), ('B', 'B')" ana ben
  "$(pick "$step" send)" ben "DELETE FROM samples WHERE label = 'A'"
  edit ben "DELETE FROM sites WHERE id = 1"
  must on ana sync
  edit ana "UPDATE sites SET note = 'dry' WHERE id = 1; $(pick "INSERT INTO jars VALUES ('new', 'A')" "")"
  must on "$first" sync; clashing "$second" sync; must on office sync; clashing office review
  quiet office resolve "--$his" --table jars
  must on office resolve "--$hers"; must on office sync -m review
  gives office "SELECT * FROM samples" "B,1 C,2"
  gives office "SELECT code FROM jars" B
done
