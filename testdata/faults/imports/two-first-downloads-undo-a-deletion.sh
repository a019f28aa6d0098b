#!/usr/bin/env bash
# The office and Ana each begin a source with the same download. The office deletes a test in it, before or after her sync.
# Neither that sync nor the next download may bring it back. In the control she syncs before she imports.
. "$(dirname "$0")/../lib.sh"
for when in before after; do
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
  printf '%s\n' site,KEY a,k1 test,k2 > h.csv
  must on office import --source h h.csv; must on office sync -m first
  [ $when = before ] && send office "DELETE FROM h WHERE site = 'test'"
  control && must on ana sync
  must on ana sql "INSERT INTO notes VALUES (1)"; must on ana commit -m note
  must on ana import --source h h.csv
  run on ana sync -m first
  ((code == 3)) && settle ours
  must on office sync
  [ $when = after ] && send office "DELETE FROM h WHERE site = 'test'"
  echo c,k3 >> h.csv
  works on ana sync; works on ana import --source h h.csv
  want "deleted $when" "$(ask ana "SELECT site FROM h")" "a c"
done
