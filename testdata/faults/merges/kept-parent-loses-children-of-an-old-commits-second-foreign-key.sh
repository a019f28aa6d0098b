#!/usr/bin/env bash
# One commit of 0.4.0 gives samples a second foreign key to sites, deletes the weir, and drops that key again. The office keeps the weir.
# Expected: the samples of both keys are as they were. Control: there is no second key, and Ben's other deletion stands.
[ -z "$OLD4" ] || OLD4=$(realpath "$OLD4")
. "$(dirname "$0")/../lib.sh"
[ -n "$OLD4" ] || broke "OLD4 must be the program of 0.4.0"
for actions in CASCADE,CASCADE "CASCADE,SET NULL" "SET NULL,SET NULL" "NO ACTION,CASCADE"; do
  afresh
  T=$OLD4 start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL), (3, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE ${actions%,*}, lab INTEGER);
    INSERT INTO samples VALUES ('B', 2, 1), ('C', 2, 2);
    INSERT INTO samples SELECT 'A', 1, 2 WHERE '$actions' NOT LIKE 'NO%'" ben
  before=$(T=$OLD4 ask office "SELECT * FROM samples")
  delete="DELETE FROM sites WHERE id <> 2"
  T=$OLD4 edit ben "$(pick "ALTER TABLE samples ADD CONSTRAINT in_lab FOREIGN KEY (lab) REFERENCES sites ON DELETE ${actions#*,};
    $delete; ALTER TABLE samples DROP CONSTRAINT in_lab" "$delete")"
  send office "UPDATE sites SET note = 'dry' WHERE id = 1"
  clashing ben sync; must on office sync; clashing office review
  must on office resolve --ours; must on office sync -m review
  gives office "SELECT * FROM samples" "$before"
  gives office "SELECT id FROM sites" "1 2" "$(pick "1 2 3" "1 2")"
done
