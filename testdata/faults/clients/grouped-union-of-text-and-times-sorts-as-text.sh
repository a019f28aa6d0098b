#!/usr/bin/env bash
# A view lists the distinct planned times, which are text, and then the visits' TIMESTAMP. Expected: the plan at 11:00 sorts before the
# visit at 12:30, and a plan and a visit at one time are one group. So too if the first SELECT has GROUP BY, or reads its own alias.
# Such a view may be refused, if the form that the refusal advises gives that. CONTROL=1 starts with a plain SELECT.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plans (id INTEGER PRIMARY KEY, due TEXT); INSERT INTO plans VALUES (1, '2024-03-01T11:00:00Z'), (2, '2024-03-02T09:00:00Z');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T12:30:00Z'), (2, '2024-03-02T09:00:00Z')"
plain="SELECT due AS at FROM plans"
for first in "SELECT DISTINCT due AS at FROM plans" "$plain GROUP BY due" "$plain WHERE at <> ''"; do
  run on office sql "DROP VIEW IF EXISTS events; CREATE VIEW events AS $(pick "$first" "$plain") UNION ALL SELECT began FROM visits"
  if ! control && refused 'mere text.*SELECT \* FROM'; then
    must on office sql "DROP VIEW IF EXISTS events; CREATE VIEW events AS SELECT * FROM ($first) UNION ALL SELECT began FROM visits"
  fi
  want "the first event" "$(ask office "SELECT at FROM events ORDER BY at LIMIT 1")" 2024-03-01T11:00:00Z
  want "the events at each time" "$(ask office "SELECT count(*) FROM events GROUP BY at ORDER BY at")" "1 1 2"
done
