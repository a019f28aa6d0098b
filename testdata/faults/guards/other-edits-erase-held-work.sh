#!/usr/bin/env bash
# G2, P56. Ben's change to a row clashes with Ana's 13. Mal has it from a stick, has not heard of the hold, and writes over it in one of
# several ways. Right: Ben's change still waits for a curator. Control: Mal only adds to the count or edits another cell, and so goes on.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal carla
story() { # TABLE, Ben's change, the curator's change in camp, Mal's change
  save carla "CREATE TABLE $1 (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO $1 VALUES (1, 12, NULL)"
  rm -rf ben-2 mal-2 carla-2 camp; for n in ana ben mal; do must on $n sync; done
  for n in ben mal carla; do cp -r $n $n-2; mkdir -p logins/$n-2; cp -r logins/$n/. logins/$n-2; must on $n-2 remote add camp "$W/camp"; done
  save ana "UPDATE $1 SET n = 13"
  edit ben-2 "$2"; must on ben-2 sync camp; exits 3 on ben-2 sync
  [ -z "$3" ] || { must on carla-2 sync camp; edit carla-2 "$3"; must on carla-2 sync camp; }
  must on mal-2 sync camp; edit mal-2 "$4"; may mal-2 sync
  look_fresh; want "whether Ben's row of $1 waits" "$(ask fresh "SELECT count(*) > 0 FROM trail_held WHERE branch LIKE 'review/ben-%' AND table_name LIKE '$1%' AND $5")" 1
  must on carla sync
}
if triggered; then
  story a "UPDATE a SET n = 14" "" "UPDATE a SET n = n + 1; UPDATE a SET n = 13" "held LIKE '%14%'"
  story b "DELETE FROM b" "" "INSERT INTO b VALUES (1, 13, NULL)" "held IS NULL"
  story c "UPDATE c SET n = 14" "ALTER TABLE c RENAME TO c2" "UPDATE c2 SET n = 13" "held LIKE '%14%'"
  story d "UPDATE d SET n = 14" "UPDATE d SET id = 5" "UPDATE d SET n = 13" "held LIKE '%14%'"
  story e "UPDATE e SET n = 14" "" "ALTER TABLE e DROP COLUMN n" "held LIKE '%14%'"
else
  story a "UPDATE a SET n = 14" "" "UPDATE a SET note = 'wet'; INSERT INTO visits VALUES ('note')" "held LIKE '%14%'"
  want "Mal's other row" "$(has fresh note)" 1
fi
