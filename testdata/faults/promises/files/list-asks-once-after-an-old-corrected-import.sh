#!/usr/bin/env bash
# A stated limit. 0.6.0 imports a list, and a slip is put back before the commit, which names no cell. After the upgrade the first
# list asks, whatever else came in between. After the answer, the slip is taken for news. In the control nothing was put back.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD6:-}" ] || broke "name 0.6.0 in OLD6"
new=$T T=$OLD6
alone "CREATE TABLE homes (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO homes VALUES (1, 1), (2, 2)"
lines monday.csv id,n 2,200 3,3; must on office import homes "$W/monday.csv" --update
edit office "UPDATE homes SET n = $(pick 2 200) WHERE id = 2"
lines tuesday.csv id,n 4,4; load homes "$W/tuesday.csv" --update
T=$new
must on office export homes "$W/out.csv"; sed -i 's/^1,1,/1,10,/' out.csv; load homes "$W/out.csv" --update
lines wednesday.csv id,n 5,5; run on office import homes "$W/wednesday.csv" --update
if triggered; then
  refused 'monday.csv after an earlier release' || wrong "the first list did not ask"
  run on office import homes "$W/wednesday.csv" --update --base now
fi
want "the exit code" $code 0; must on office commit -m list
run on office import homes "$W/monday.csv" --update; want "the exit code" $code 0
want "the homes" "$(ask office "SELECT * FROM homes")" "1,10 2,200 3,3 4,4 5,5"
