#!/usr/bin/env bash
# A Kobo project moves to another server. Its submissions keep their _uuid, and get new _ids. Right: the import asks, and each
# household then stays one row with its members, the office's corrections, and a visit that Ben adds offline. The control stays.
. "$(dirname "$0")/../../lib.sh"
own_settings
download() { # the _id of the first household, and how many there are
  local n villages=(Oak,40 Elm,5 Ash,6 Yew,3)
  { printf '%s\n' '= homes' village,people,_id,_uuid,_submission_time,_index
    for ((n = 0; n < $2; n++)); do echo "${villages[n]},$(($1 + n)),7d41c9e2-$n,2026-05-0$((n + 1))T10:00:00,$((n + 1))"; done
    printf '%s\n' '= member' name,age,_index,_parent_table_name,_parent_index,_submission__id "Ada,300,1,homes,1,$1" "Bo,8,2,homes,2,$(($1 + 1))"
  } | book h.xlsx
}
start "$COUNTS" ben
download 9001 3; nightly h.xlsx
save office "UPDATE h SET people = 4 WHERE village = 'Oak'; UPDATE h_member SET age = 30 WHERE name = 'Ada';
  CREATE TABLE visits (day TEXT PRIMARY KEY, home INTEGER REFERENCES h ON UPDATE CASCADE)"
must on ben sync
edit ben "INSERT INTO visits VALUES ('Monday', 9002)"
download "$(pick 71 9001)" 4; run on office import --source h "$W/h.xlsx"
if triggered; then
  refused 'with _id 9001 now has 71' || wrong "the import did not ask"
  run on office import --source h "$W/h.xlsx" --same-as new-keys
fi
want "the exit code" $code 0
must on office sync -m download; run on ben sync; want "the exit code of Ben's sync" $code 0
run on ben import --source h "$W/h.xlsx"; want "the exit code of the next import" $code 0
want "the households" "$(ask ben "SELECT village, people FROM h ORDER BY _id")" "Oak,4 Elm,5 Ash,6 Yew,3"
want "the members" "$(ask ben "SELECT name, age, village FROM h_member JOIN h ON PARENT_KEY = _id ORDER BY 1")" "Ada,30,Oak Bo,8,Elm"
want "the visit" "$(ask ben "SELECT village FROM visits JOIN h ON home = _id")" Elm
