# F48. A member's nightly import makes a guessed INTEGER TEXT for 007, which waits for review. The next night's 008 lands as 8, with no note.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" bot
! triggered || rules
lines h.csv plot,KEY 7,uuid:a
load --source h "$W/h.csv"; must on office sync; must on bot sync
echo 007,uuid:b >>h.csv
must on bot import --source h "$W/h.csv"; exits "$(pick 3 0)" on bot sync -m night
echo 008,uuid:c >>h.csv
imports_or_asks 'guessed|waits' bot --source h "$W/h.csv"
want "the plot" "$(ask bot "SELECT 'p' || plot FROM h WHERE KEY = 'uuid:c'")" p008
