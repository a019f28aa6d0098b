#!/usr/bin/env bash
# A star reads joins by USING in brackets within brackets. A time from it is compared with an ISO spelling, and a BOOLEAN with 'true'.
# Right: the first finds the visit or is refused, and the second is refused. The control has one pair of brackets.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'); CREATE TABLE rivers (site TEXT, river TEXT); INSERT INTO rivers VALUES ('weir', 'Wye');
  CREATE TABLE visits (site TEXT, began TIMESTAMP, ended TIMESTAMP, rained BOOLEAN); INSERT INTO visits VALUES ('weir', '2024-03-01 12:30:00', NULL, TRUE)"
joined="(SELECT * FROM ($(pick '(visits JOIN sites USING (site))' 'visits JOIN sites USING (site)') JOIN rivers USING (site)) AS j)"
late="SELECT count(*) FROM $joined WHERE coalesce(ended, began) > '2024-03-01T10:00:00Z'"
run on office sql "$late"
! control && refused 'mere text|type' || want "visits after ten" "$(ask office "$late")" 1
run on office sql "SELECT count(*) FROM $joined WHERE rained = 'true'"
refused 'BOOLEAN|type' || wrong "rained = 'true' was not refused"
