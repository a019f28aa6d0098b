#!/usr/bin/env bash
# In a REDCap download, a record's own row leaves empty the two columns that tell its rows apart. Right: it comes in as a source,
# and its export comes back unchanged. The control fills those cells in.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
own=$(pick , record,0)
lines h.csv record_id,redcap_repeat_instrument,redcap_repeat_instance,age,dose "1,$own,340," 1,medicine,1,,5 1,medicine,2,,10
run on office import --source h "$W/h.csv" --key record_id,redcap_repeat_instrument,redcap_repeat_instance; want "the exit code" $code 0
edit office "UPDATE h SET age = 34 WHERE age = 340"
echo "2,$own,41," >>h.csv; nightly h.csv
must on office export h "$W/out.csv"; must on office import h "$W/out.csv" --replace
want "the rows" "$(ask office "SELECT record_id, redcap_repeat_instance, age, dose FROM h ORDER BY 1, 2")" "1,0,34, 1,1,,5 1,2,,10 2,0,41,"
