#!/usr/bin/env bash
# A visit ended at 12:30. A view picks its last known time with CASE, and another lists planned visits, which have no time, before it.
# Expected: both find it after 10:00 that day, with the time spelled as it was when the row was written. CONTROL=1 uses coalesce, and
# lists the visits first.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
pick="CASE WHEN ended IS NULL THEN began ELSE ended END" all="SELECT id, NULL AS began FROM plans UNION ALL SELECT id, began FROM visits"
[ -n "${CONTROL:-}" ] && pick="coalesce(ended, began)" all="SELECT id, began FROM visits UNION ALL SELECT id, NULL FROM plans"
A sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP, ended TIMESTAMP); CREATE TABLE plans (id INTEGER PRIMARY KEY);
  INSERT INTO visits VALUES (1, '2024-03-01T11:00:00Z', '2024-03-01T12:30:00Z');
  CREATE VIEW latest AS SELECT id, $pick AS seen FROM visits; CREATE VIEW every AS $all" || exit 2
ten="'2024-03-01T10:00:00Z'"
want "visits after ten, by CASE and by UNION" "$(ask a "SELECT count(*) FROM latest WHERE seen > $ten") $(ask a "SELECT count(*) FROM every WHERE began > $ten")" "1 1"
