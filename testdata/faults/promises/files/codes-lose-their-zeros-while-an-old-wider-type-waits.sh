# T87. F48 with a wider type that 0.5.0's import left waiting. After the upgrade, the next night's 008 lands as 8.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" bot
rules
lines h.csv plot,KEY 7,uuid:a
load --source h "$W/h.csv"; must on office sync; must on bot sync
echo 007,uuid:b >>h.csv
must on bot import --source h "$W/h.csv"; exits 3 on bot sync -m night
T=$NEW
echo 008,uuid:c >>h.csv
imports_or_asks 'guessed|waits' bot --source h "$W/h.csv"
want "the plot" "$(ask bot "SELECT 'p' || plot FROM h WHERE KEY = 'uuid:c'")" p008
