#!/usr/bin/env bash
# Release 0.3.0 stores a view that joins a text of days to a DATE by USING, and lists each day's tags with json_each.
# Right: after the upgrade it gives the same rows. The control's view joins with ON.
. "$(dirname "$0")/../lib.sh"
[ -x "${UNFIXED:-}" ] || broke "name a build of 0.3.0 in UNFIXED"
new=$T; T=$UNFIXED
alone "CREATE TABLE weather (day TEXT, tags TEXT); INSERT INTO weather VALUES ('2024-03-01', '[\"rain\"]');
  CREATE TABLE visits (visit INTEGER PRIMARY KEY, day DATE); INSERT INTO visits VALUES (1, '2024-03-01');
  CREATE VIEW tagged AS SELECT visit, value FROM weather JOIN visits $(pick 'USING (day)' 'ON weather.day = visits.day'), json_each(tags)"
given "the view in 0.3.0" "$(ask office "SELECT * FROM tagged")" 1,rain
T=$new
works on office sql "SELECT * FROM tagged"
want "the view" "$(ask office "SELECT * FROM tagged")" 1,rain
