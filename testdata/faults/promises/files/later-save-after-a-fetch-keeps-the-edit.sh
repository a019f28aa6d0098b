#!/usr/bin/env bash
# Ben has fetched Ana's import of an export, and not merged it. Right: his import of a later save, which takes her edit back, asks,
# and does take it back once he has pulled. In the control his file is another crew's copy, and he says so.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 111), (2, 222)" ana ben
must on ana export s "$W/out.csv"
sed 's/^1,111,/1,666,/' out.csv >monday.csv
sed 's/^2,222,/2,7,/' out.csv >friday.csv
must on ana import s "$W/monday.csv" --update; must on ana sync -m monday
must on ben fetch
answer=none
if triggered; then
  run on ben import s "$W/friday.csv" --update; refused 'this branch lacks' || wrong "the import did not ask"
  must on ben pull; exits 1 on ben import s "$W/friday.csv" --update
  answer=$(grep -oP -- '--same-as \K(?!none)\w+' <<<"$said" | head -n 1)
fi
must on ben import s "$W/friday.csv" --update --same-as "$answer"; must on ben sync -m friday
want "the rows" "$(ask ben "SELECT * FROM s")" "1,$(pick 111 666) 2,7"
