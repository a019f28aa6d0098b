#!/usr/bin/env bash
# In an export of a table without a key, Ana adds 10 to one plot's stakes, and sorts the sheet with the highest first.
# Meanwhile Ben flags the colony at 31, which is now at 41.
# Right: his flag is on that colony, or clashes, or Ana's import asks. In the control she doesn't sort.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE colonies (species TEXT, plot INTEGER, stake INTEGER, flag TEXT);
  INSERT INTO colonies (species, plot, stake) VALUES ('ant', 1, 21), ('ant', 1, 31), ('ant', 1, 41), ('bee', 2, 5)" ana ben
must on ana export colonies colonies.csv
printf '%s\n' species,plot,stake,flag $(pick 'ant,1,51, ant,1,41, ant,1,31, bee,2,5,' 'ant,1,31, ant,1,41, ant,1,51, bee,2,5,') > colonies.csv
doubtful stake ana colonies colonies.csv --replace
must on ana sync -m "The stakes were wrong"
must on ben sql "UPDATE colonies SET flag = 'dead' WHERE stake = 31"
run on ben sync -m "A colony has died"
want "flags on other colonies" "$(ask ben "SELECT count(*) FROM colonies WHERE flag IS NOT NULL AND stake <> 41")" 0
