#!/usr/bin/env bash
# A recursive query follows a run of days with visits, and joins by USING.
# Right: SQLite's answer. The control joins with ON.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (day DATE PRIMARY KEY); INSERT INTO visits VALUES ('2024-03-01'), ('2024-03-02'), ('2024-03-05')"
want "the first day without a visit" "$(ask office "WITH RECURSIVE run (day) AS (SELECT '2024-03-01' UNION ALL
  SELECT date(run.day, '+1 day') FROM run JOIN visits $(pick 'USING (day)' 'ON run.day = visits.day')) SELECT max(day) FROM run")" 2024-03-03
