#!/usr/bin/env bash
# A logger's local times have an offset, so they are TEXT. A filter on that text picks the readings from 2 March on.
# Right: a LEFT JOIN keeps every row that the filter picks without it, by USING as by ON. The control joins with ON.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE logger (began TEXT, degrees INTEGER);
  INSERT INTO logger VALUES ('2024-03-01T14:30:00+02:00', 7), ('2024-03-02T01:00:00+02:00', 8), ('2024-03-02T09:00:00+02:00', 9);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-02T09:00:00+02:00')"
filter="WHERE logger.began >= '2024-03-02' ORDER BY degrees"
given "the readings without a join" "$(ask office "SELECT degrees FROM logger $filter")" "8 9"
want "the readings with it" "$(ask office "SELECT degrees FROM logger LEFT JOIN visits $(pick 'USING (began)' 'ON logger.began = visits.began') $filter")" "8 9"
