# F43. A member's nightly import widens a guessed INTEGER, which waits for review. From then on the same download is refused, even after a rejection.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" bot; rules
lines h.csv depth,KEY 1,uuid:a
load --source h "$W/h.csv"; must on office sync; must on bot sync
echo 2.5,uuid:b >>h.csv
if triggered; then
  must on bot import --source h "$W/h.csv"; exits 3 on bot sync -m night
  must on office sync
  must on office review --reject "$(on office review --list | grep -o '^review/[^ ]*')" -m "Not now"
  must on office sync; must on bot sync
fi
run on bot import --source h "$W/h.csv"
want "the depths" "$(ask bot "SELECT sum(depth) FROM h")" 3.5
