#!/usr/bin/env bash
# A UNION ALL starts with a star over a subquery that has a bare TRUE and a text, and goes on with a TIMESTAMP. Expected: both rows,
# as in 0.3.0. CONTROL=1 gives the TRUE a name.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plans (id INTEGER PRIMARY KEY, due TEXT); INSERT INTO plans VALUES (1, 'soon');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T12:30:00Z')"
want "the events" "$(ask office "SELECT * FROM (SELECT TRUE $(pick '' 'AS planned'), due FROM plans ORDER BY id LIMIT 5)
  UNION ALL SELECT FALSE, began FROM visits")" "1,soon 0,2024-03-01 12:30:00"
