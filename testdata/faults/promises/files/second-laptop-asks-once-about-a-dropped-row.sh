#!/usr/bin/env bash
# A stated limit. Only the laptop that dropped a new row before its commit can tell that row's key. Its own lists go through,
# and end no doubt. Another laptop asks at its first list that adds rows, and after the answer takes the row for news.
. "$(dirname "$0")/../../lib.sh"
own_settings
# no control
start "CREATE TABLE homes (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO homes VALUES (1, 1)" ben
lines list.csv id,n 2,2 3,3; must on office import homes "$W/list.csv" --update; save office "DELETE FROM homes WHERE id = 3"
lines list.csv id,n 4,4; load homes "$W/list.csv" --update; must on office sync; must on ben sync
lines next.csv id,n 5,5; run on ben import homes "$W/next.csv" --update
refused 'may have been deleted' || wrong "the first list that adds rows did not ask"
must on ben import homes "$W/next.csv" --update --base now; must on ben sync -m list; must on office sync
lines next.csv id,n 3,3
run on office import homes "$W/next.csv" --update; refused 'id=3' || wrong "the laptop that knows the row did not ask"
run on ben import homes "$W/next.csv" --update; want "the exit code" $code 0
want "the homes" "$(ask ben "SELECT * FROM homes")" "1,1 2,2 3,3 4,4 5,5"
