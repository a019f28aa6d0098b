#!/usr/bin/env bash
# Ben deletes the weir, whose sample goes by cascade, and then drops that foreign key. His laptop may have 0.4.0 until he syncs.
# Ana's work waits too, and the office answers Ben's first. Expected: the kept weir has its sample. Control: he keeps the foreign key.
[ -z "$OLD4" ] || OLD4=$(realpath "$OLD4")
. "$(dirname "$0")/../lib.sh"
for program in "$T" ${OLD4:+"$OLD4"}; do
  afresh
  T=$program start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL), (3, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER CONSTRAINT at_site REFERENCES sites ON DELETE CASCADE);
    INSERT INTO samples VALUES ('A', 1), ('B', 2), ('C', 3)" ana ben
  T=$program edit ben "DELETE FROM sites WHERE id IN (1, 3)"
  T=$program edit ben "$(pick "ALTER TABLE samples DROP CONSTRAINT at_site" "INSERT INTO sites VALUES (4, NULL)")"
  edit ana "UPDATE sites SET note = 'wet' WHERE id = 2"
  send office "UPDATE sites SET note = 'dry' WHERE id < 3"
  clashing ben sync; clashing ana sync; must on office sync; clashing office review
  quiet office resolve --ours --where "kind = 'delete'"
  gives office "SELECT label, site FROM samples" "A,1 B,2"
  must on office resolve --ours; must on office sync -m review
  gives office "SELECT label, site FROM samples" "A,1 B,2"
done
