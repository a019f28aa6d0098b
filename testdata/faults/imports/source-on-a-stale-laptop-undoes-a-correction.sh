#!/usr/bin/env bash
# The office imports a download, and corrects what it brought. Ana imports the next one before she has synced. Her sync
# must not undo the correction, nor may a later download once the clash is settled. In the control she syncs first.
. "$(dirname "$0")/../lib.sh"
# story CORRECTION ROWS
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
  printf '%s\n' site,n,KEY a,1,k1 z,0,k9 > h.csv
  must on office import --source h --replace h.csv; must on office sync -m first; must on ana sync
  printf '%s\n' site,n,KEY a,99,k1 b,2,k2 > h.csv
  must on office import --source h h.csv; send office "$1"
  control && must on ana sync
  echo c,3,k3 >> h.csv
  must on ana import --source h h.csv
  if control || [ "$1" = "SELECT 1" ]; then works on ana sync -m third; else run on ana sync -m third; fi
  ((code == 3)) && settle ours
  works on ana sync; works on ana import --source h h.csv
  want "after $1" "$(ask ana "SELECT KEY, n FROM h")" "$2"
}
story "SELECT 1" "k1,99 k2,2 k3,3"
story "UPDATE h SET n = 1 WHERE site = 'a'" "k1,1 k2,2 k3,3"
story "UPDATE h SET n = 9 WHERE site = 'a'" "k1,9 k2,2 k3,3"
story "UPDATE h SET n = NULL WHERE site = 'b'" "k1,99 k2, k3,3"
story "UPDATE h SET KEY = 'k4' WHERE site = 'b'" "k1,99 k3,3 k4,2"
story "DELETE FROM h WHERE site = 'b'" "k1,99 k3,3"
story "DELETE FROM h WHERE site = 'b'; ALTER TABLE h RENAME site TO place; ALTER TABLE h ADD lab TEXT" "k1,99 k3,3"
story "INSERT INTO h VALUES ('z', 0, 'k9')" "k1,99 k2,2 k3,3 k9,0"
