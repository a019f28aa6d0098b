#!/usr/bin/env bash
# The office imports a download, and deletes a test in it. Ana imports the next download before she has synced.
# Her sync lands, and the test is back, for good. In the control she syncs first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
printf '%s\n' site,n,KEY a,1,k1 > h.csv
must on office import --source h h.csv; must on office sync -m first; must on ana sync
echo test,99,k2 >> h.csv
must on office import --source h h.csv; must on office sync -m second
send office "DELETE FROM h WHERE site = 'test'"
control && must on ana sync
echo c,3,k3 >> h.csv
must on ana import --source h h.csv
run on ana sync -m third
((code == 3)) && { echo "held for review, which is right"; exit 0; }
want "the sites" "$(ask ana "SELECT site FROM h ORDER BY 1")" "a c"
