#!/usr/bin/env bash
# Ann's import follows a Kobo project to new _ids, and one row is rejected, or in the control all is reverted. Right: the next import asks again,
# and each household is then one row with its member and its corrections.
. "$(dirname "$0")/../../lib.sh"
own_settings
download() { # the _ids of Oak and Elm
  printf '%s\n' '= homes' village,people,_id,_uuid,_index "Oak,40,$1,a,1" "Elm,5,$2,b,2" \
    '= member' name,_index,_parent_table_name,_parent_index Ada,1,homes,1 Bo,2,homes,2 | book h.xlsx
}
start "$COUNTS" ann
download 1 2; nightly h.xlsx; save office "UPDATE h SET people = 4 WHERE village = 'Oak'"
triggered && rules frozen "h WHERE people = 4"
must on ann sync
oak=$(pick 7 2) elm=$(pick 8 3)
download $oak $elm; must on ann import --source h "$W/h.xlsx" --same-as new-keys; must on ann commit -m moved
if triggered; then
  exits 3 on ann sync; must on office review --reject "$(waiting)" -m "not yet"; must on office sync; must on ann sync
else
  must on ann revert HEAD
fi
run on ann import --source h "$W/h.xlsx"; refused 'changed their meaning' || wrong "the next import did not ask"
run on ann import --source h "$W/h.xlsx" --same-as new-keys; want "the exit code" $code 0
want "the households" "$(ask ann "SELECT _id, village, people, name, KEY FROM h LEFT JOIN h_member ON PARENT_KEY = _id")" "$oak,Oak,4,Ada,$oak/member[1] $elm,Elm,5,Bo,$elm/member[1]"
