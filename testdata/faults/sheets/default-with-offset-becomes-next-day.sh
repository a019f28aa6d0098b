#!/usr/bin/env bash
# A DATE gets a default of 17:00 on 1 March in Denver. An INSERT of that text is refused.
# Right: the default is refused too, or gives 1 March. The control's default is a plain day.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1)"
run on office sql "ALTER TABLE visits ADD COLUMN day DATE DEFAULT '$(pick 2024-03-01T17:00:00-07:00 2024-03-01)'; INSERT INTO visits (id) VALUES (2)"
! control && refused 'time of day' && exit 0
want days "$(ask office "SELECT day FROM visits")" "2024-03-01 2024-03-01"
