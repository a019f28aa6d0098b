#!/usr/bin/env bash
# A join with USING is in brackets, and has an alias. Its BOOLEAN is compared with 'true', and its time with an ISO spelling.
# Right: the first is refused, and the second finds the visit. The control has no alias.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (site TEXT, began TIMESTAMP, ended TIMESTAMP, rained BOOLEAN); INSERT INTO visits VALUES ('weir', '2024-03-01 12:30:00', NULL, TRUE)"
joined="(visits JOIN sites USING (site)) $(pick 'AS j' '')"
run on office sql "SELECT count(*) FROM $joined WHERE rained = 'true'"
refused BOOLEAN || wrong "rained = 'true' was not refused"
want "visits after ten" "$(ask office "SELECT count(*) FROM $joined WHERE coalesce(ended, began) > '2024-03-01T10:00:00Z'")" 1
