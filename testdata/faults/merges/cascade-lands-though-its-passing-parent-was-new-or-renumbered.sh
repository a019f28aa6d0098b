#!/usr/bin/env bash
# R91, P62, docs/review.md ("Other changes came of it"). Ben moves sample C to a site, and a later commit deletes that site or its river.
# That clashes, and is rejected. The site is one that he has renumbered or added in the same sync. Expected: main still has C.
# Control: he moves C to the weir, which keeps its key.
. "$(dirname "$0")/../lib.sh"
# story TABLE COMMIT...: the office edits row 1 of the table.
story() {
  afresh
  start "CREATE TABLE rivers (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO rivers VALUES (1, NULL), (2, NULL);
    CREATE TABLE sites (id INTEGER PRIMARY KEY, river INTEGER REFERENCES rivers ON DELETE CASCADE, note TEXT);
    INSERT INTO sites VALUES (1, 1, NULL), (2, 2, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO samples VALUES ('C', 2)" ben
  send office "UPDATE $1 SET note = 'dry' WHERE id = 1"
  [ "$CONTROL" != 1 ] || set -- "$1" "UPDATE samples SET site = 1" "DELETE FROM $1 WHERE id = 1"
  for sql in "${@:2}"; do edit ben "$sql"; done
  clashing ben sync; must on office sync
  must on office review --reject "$(on office review --list | grep -o '^review/[^ ]*')" -m "It stays"; must on office sync
  [ "$(ask office "SELECT label FROM samples")" = C ] || { echo "C is gone, after: ${*:2}"; failed=1; }
}
failed=
story sites "UPDATE samples SET site = 1" "UPDATE sites SET id = 9 WHERE id = 1" "DELETE FROM sites WHERE id = 9"
story rivers "INSERT INTO sites VALUES (3, 1, NULL)" "UPDATE samples SET site = 3" "DELETE FROM rivers WHERE id = 1"
[ -z "$failed" ] || wrong "a cascade has landed without its cause"
