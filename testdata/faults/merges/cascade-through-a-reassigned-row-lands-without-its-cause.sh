#!/usr/bin/env bash
# R95, P62. Ben moves the ford to river 1. A later commit replaces that river, and enters the ford
# again without its sample. The river clashes, and is rejected. Expected: main still has the sample.
# Control: he deletes it by hand and only edits the river, so the deletion lands.
. "$(dirname "$0")/../lib.sh"
story() {
  afresh
  start "CREATE TABLE rivers (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO rivers VALUES (1, NULL), (2, NULL);
    CREATE TABLE sites (id INTEGER PRIMARY KEY, river INTEGER REFERENCES rivers ON DELETE CASCADE); INSERT INTO sites VALUES (2, 2);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('C', 2)" ben
  send office "UPDATE rivers SET note = 'dry' WHERE id = 1"
  edit ben "UPDATE sites SET river = 1"
  local want=C change="REPLACE INTO rivers VALUES (1, 'wet'); INSERT INTO sites VALUES (2, $1)"
  if [ "$CONTROL" = 1 ]; then edit ben "DELETE FROM samples"; want= change="UPDATE rivers SET note = 'wet' WHERE id = 1"; fi
  edit ben "$change"
  clashing ben sync; must on office sync
  must on office review --reject "$(on office review --list | grep -o '^review/[^ ]*')" -m "It stays"; must on office sync
  gives office "SELECT label FROM samples" "$want"
}
story 1
story 2
