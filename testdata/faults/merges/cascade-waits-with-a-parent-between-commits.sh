#!/usr/bin/env bash
# R79, docs/review.md ("Other changes came of it"). Sample C is at the weir only between two of Ben's commits, and the second deletes the weir or its
# river. That clashes, and is rejected. Expected: main has the samples as before. If only the marsh clashes, all the rest lands.
# Control: Ben deletes C by hand before that, in a commit of its own, which lands.
. "$(dirname "$0")/../lib.sh"
rows="SELECT label, site FROM samples ORDER BY label"
# story KEY ACTION CLASH WANT COMMIT...
story() {
  local key=$1 action=$2 clash=$3 want=$4; shift 4; afresh
  start "CREATE TABLE rivers (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO rivers VALUES (1, NULL), (2, NULL);
    CREATE TABLE sites (id INTEGER PRIMARY KEY, river INTEGER REFERENCES rivers ON DELETE CASCADE, note TEXT);
    INSERT INTO sites VALUES (1, 1, NULL), (2, 2, NULL), (3, 2, NULL);
    CREATE TABLE samples (label TEXT, site INTEGER REFERENCES sites ON DELETE $action, PRIMARY KEY ($key));
    INSERT INTO samples VALUES ('B', 2), ('C', 2)" ben
  if [ "$clash" = lock ]; then
    must on office rule curators office@example.org; must on office rule locked sites; must on office sync -m rules; must on ben sync
  else
    send office "$clash"
  fi
  while (($# > 1)); do edit ben "$1"; shift; done
  if [ "$CONTROL" = 1 ]; then edit ben "DELETE FROM samples WHERE label <> 'B'"; want=B,2; fi
  edit ben "$1"
  clashing ben sync; must on office sync
  must on office review --reject "$(on office review --list | grep -o '^review/[^ ]*')" -m "It stays"; must on office sync
  gives office "$rows" "$want"
}
dry() { echo "UPDATE $1 SET note = 'dry' WHERE id = $2"; }
move="UPDATE samples SET site = 1 WHERE label = 'C'" delete="DELETE FROM sites WHERE id = 1"
story "site, label" CASCADE "$(dry sites 1)" "B,2 C,2" "$move" "$delete"
story label CASCADE "$(dry sites 1)" "B,2 C,2" "$move" "UPDATE samples SET label = 'D' WHERE label = 'C'" "$delete"
story label CASCADE "$(dry sites 1)" "B,2 C,2" "$move" "ALTER TABLE samples ADD COLUMN note TEXT" "$delete"
story label "SET NULL" "$(dry sites 1)" "B,2 C,2" "INSERT INTO samples VALUES ('N', 1)" "$delete"
story label CASCADE lock "B,2 C,2" "$move" "$delete"
story label CASCADE "$(dry rivers 1)" "B,2 C,2" "$move" "DELETE FROM rivers WHERE id = 1"
story label CASCADE "$(dry rivers 1)" "B,2 C,2" "$move" "REPLACE INTO rivers VALUES (1, 'wet'); INSERT INTO sites VALUES (1, 1, NULL)"
story label CASCADE "$(dry sites 3)" "B,2" "$move" "$delete; UPDATE sites SET note = 'wet' WHERE id = 3"
