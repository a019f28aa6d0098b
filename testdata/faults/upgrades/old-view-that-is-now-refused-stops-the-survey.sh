#!/usr/bin/env bash
# Under 0.4.0 ($OLD4), the office made a view that today's program refuses to read, since it would sort times as text.
# Expected: reading it names the cause, and all else goes on: edits, a new column, a merge, a clone, an export of a table, and dropping the view.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD4:?give a build of 7b87ae2c}
curated_survey "CREATE TABLE plans (id INTEGER PRIMARY KEY, due TEXT); CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP, cost DECIMAL(6,2));
  CREATE VIEW events AS SELECT DISTINCT due FROM plans UNION ALL SELECT began FROM visits;
  CREATE VIEW spent AS SELECT decimal_sum(cost) AS total FROM visits"
cloned ana
P=
send office "ALTER TABLE plans ADD COLUMN note TEXT; INSERT INTO visits VALUES (1, '2024-03-01 12:30', 0.1); CREATE VIEW late AS SELECT * FROM visits"
send ana "INSERT INTO visits VALUES (2, '2024-03-02 09:00', 0.2)"
cloned reader
want "the total" "$(ask reader "SELECT total FROM spent")" 0.3
want "refusals that name the view and the cause" "$(on reader sql "SELECT * FROM events" 2>&1 | grep -c 'view events: .*mere text')" 1
on reader tables && on reader verify && on reader export visits visits.csv || exit 1
on reader export --all all.sqlite || exit 1
on office sql "DROP VIEW events" && on office sync -m drop
