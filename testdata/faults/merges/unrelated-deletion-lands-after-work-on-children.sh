#!/usr/bin/env bash
# R99, R102, R104, P54. Ben works on samples or taxa, deletes a row that has nothing to do with the clash, and writes a note that clashes.
# He may join his commits with undo. Expected: only the note waits. This has no control.
. "$(dirname "$0")/../lib.sh"
# story JOIN TABLE FIRST DELETION
story() {
  afresh; echo "$*"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, NULL), (2, NULL), (3, NULL);
    CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, note TEXT); INSERT INTO samples VALUES ('A', 1, NULL), ('C', 2, NULL);
    CREATE TABLE sightings (site INTEGER REFERENCES sites ON DELETE CASCADE, bird TEXT); INSERT INTO sightings VALUES (2, 'heron');
    CREATE TABLE taxa (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES taxa ON DELETE CASCADE, note TEXT);
    INSERT INTO taxa VALUES (1, NULL, NULL), (2, NULL, NULL), (3, 1, NULL), (4, 2, NULL)" ben
  send office "UPDATE $2 SET note = 'dry' WHERE id = 1"
  if [ "$1" = one ]; then enter ben "$3"; else edit ben "$3"; fi
  enter ben "$4; UPDATE $2 SET note = 'wet' WHERE id = 1"
  if [ "$1" = undo ]; then must on ben undo; fi
  clashing ben sync -m work; must on office sync
  gives office "SELECT table_name, row_key FROM trail_held" "$2,[1]"
}
for join in one apart undo; do
  story $join sites "INSERT INTO samples VALUES ('X', 2, NULL)" "DELETE FROM sites WHERE id = 2"
  story $join sites "INSERT INTO sightings VALUES (2, 'coot')" "DELETE FROM sites WHERE id = 2"
  story $join sites "UPDATE samples SET label = 'E' WHERE label = 'C'" "DELETE FROM sites WHERE id = 2"
  story $join sites "UPDATE samples SET site = 3 WHERE label = 'A'" "DELETE FROM sites WHERE id = 2"
  story $join sites "INSERT INTO samples VALUES ('X', 3, NULL)" "UPDATE samples SET note = 'seen' WHERE label = 'X'; DELETE FROM sites WHERE id = 2"
  story $join taxa "UPDATE taxa SET parent = 2 WHERE id = 3" "DELETE FROM taxa WHERE id = 4"
done
