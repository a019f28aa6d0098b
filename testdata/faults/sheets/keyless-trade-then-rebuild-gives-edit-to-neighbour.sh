#!/usr/bin/env bash
# In an export of a table without a key, Ana swaps the stakes of two colonies. She then rebuilds the table with one more column.
# Meanwhile Ben flags the one at 31, which is now at 21. Right: his flag is on that colony, or clashes. In the control she doesn't rebuild.
. "$(dirname "$0")/../lib.sh"
columns="species TEXT, plot INTEGER, stake INTEGER, flag TEXT"
start "CREATE TABLE colonies ($columns);
  INSERT INTO colonies (species, plot, stake) VALUES ('ant', 1, 21), ('ant', 1, 31), ('bee', 2, 5)" ana ben
must on ana export colonies colonies.csv
printf '%s\n' species,plot,stake,flag ant,1,31, ant,1,21, bee,2,5, | saves colonies.csv
must on ana import colonies colonies.csv --replace
control || must on ana sql "CREATE TABLE wider ($columns, soil TEXT); INSERT INTO wider SELECT *, NULL FROM colonies;
  DROP TABLE colonies; ALTER TABLE wider RENAME TO colonies"
must on ana sync -m "The stakes were wrong"
must on ben sql "UPDATE colonies SET flag = 'dead' WHERE stake = 31"
run on ben sync -m "A colony has died"
want "flags on other colonies" "$(ask ben "SELECT count(*) FROM colonies WHERE flag IS NOT NULL AND stake <> 21")" 0
