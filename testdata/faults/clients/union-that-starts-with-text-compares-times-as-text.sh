#!/usr/bin/env bash
# A view lists planned times, which are text, and then the visits' TIMESTAMP. A filter picks what comes after 10:00 on 1 March.
# Expected: it has the visit at 12:30. CONTROL=1 lists the visits first.
. "$(dirname "$0")/../lib.sh"
plans="SELECT 'plan' AS kind, due AS at FROM plans" visits="SELECT 'visit' AS kind, began AS at FROM visits"
alone "CREATE TABLE plans (id INTEGER PRIMARY KEY, due TEXT); INSERT INTO plans VALUES (1, '2024-02-01 08:00:00');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T12:30:00Z');
  CREATE VIEW events AS $(pick "$plans UNION ALL $visits" "$visits UNION ALL $plans")"
want "the events after 10:00" "$(ask office "SELECT kind FROM events WHERE at > '2024-03-01T10:00:00Z'")" visit
