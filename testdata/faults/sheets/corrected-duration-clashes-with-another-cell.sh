#!/usr/bin/env bash
# In a table without a key, a sheet corrects how long a net was soaked, while Ana writes that row's note. Expected: both merge.
# With CONTROL=1 the column is called soak_hours.
. "$(dirname "$0")/../lib.sh"
column=$(pick soak_time soak_hours)
start "CREATE TABLE nets (site TEXT, $column REAL, note TEXT); INSERT INTO nets VALUES ('weir', 1.5, NULL), ('mill', 2.5, NULL), ('ford', 3.5, NULL)" ana
must on office export nets nets.csv
send ana "UPDATE nets SET note = 'torn' WHERE site = 'mill'"
must on office sync
sed -i 's/2\.5/2.7/' nets.csv
works on office import nets nets.csv --replace
want "the mill's net" "$(ask office "SELECT $column, note FROM nets WHERE site = 'mill'")" 2.7,torn
