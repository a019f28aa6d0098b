#!/usr/bin/env bash
# A query joins a text of days to a DATE by USING, within brackets that have a name. Right: it finds the visit. The control's have none.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE weather (day TEXT); INSERT INTO weather VALUES ('2024-03-01');
  CREATE TABLE visits (visit INTEGER PRIMARY KEY, day DATE); INSERT INTO visits VALUES (1, '2024-03-01')"
query="SELECT visit FROM (weather JOIN visits USING (day)) $(pick 'AS j' '')"
works on office sql "$query"
want "the visits" "$(ask office "$query")" 1
