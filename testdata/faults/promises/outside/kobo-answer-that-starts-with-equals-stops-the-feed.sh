#!/usr/bin/env bash
# Kobo writes a text that starts with = as a formula. One such answer has the whole download refused, on every night. The control's has no =.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
first=$'= Census\nvillage,remark,_id,_index\nOak,fine,501,1'
book h.xlsx <<<"$first"; nightly h.xlsx
printf '%s\n' "$first" "Elm,$(pick '=> ' '')see neighbour,502,2" Ash,fine,503,3 | book h.xlsx
run on office import --source h "$W/h.xlsx"
want "the villages" "$(ask office "SELECT village FROM h ORDER BY _id")" "Oak Elm Ash"
want "the remark" "$(ask office "SELECT remark = '$(pick '=> ' '')see neighbour' FROM h WHERE _id = 502")" 1
