#!/usr/bin/env bash
# A logger's times are TEXT with an offset. They are joined by USING to visits, which are in brackets with their sites.
# Right: the reading finds its visit, or the join is refused. The control has no brackets.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE logger (began TEXT); INSERT INTO logger VALUES ('2024-03-01T14:30:00+02:00');
  CREATE TABLE sites (site TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (site TEXT, began TIMESTAMP); INSERT INTO visits VALUES ('weir', '2024-03-01T14:30:00+02:00')"
query="SELECT count(*) FROM logger JOIN $(pick '(visits JOIN sites USING (site)) USING (began)' 'visits USING (began) JOIN sites USING (site)')"
run on office sql "$query"; ! control && refused 'mere text' && exit 0
want "joined rows" "$(ask office "$query")" 1
