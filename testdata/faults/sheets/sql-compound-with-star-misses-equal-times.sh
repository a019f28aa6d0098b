#!/usr/bin/env bash
# A logger's times are TEXT with an offset, and one of them is a visit's. A TIMESTAMP equals any spelling of its value.
# Right: EXCEPT takes that one away, or is refused. The control names the column in place of the star.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE logger (began TEXT); INSERT INTO logger VALUES ('2024-03-01T14:30:00+02:00'), ('2024-03-02T14:30:00+02:00');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T14:30:00+02:00')"
query="SELECT count(*) FROM (SELECT $(pick '*' began) FROM logger EXCEPT SELECT began FROM visits)"
run on office sql "$query"; ! control && refused 'mere text' && exit 0
want "readings without a visit" "$(ask office "$query")" 1
