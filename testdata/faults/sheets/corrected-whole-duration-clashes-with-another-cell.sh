#!/usr/bin/env bash
# S78, P38. In a table without a key, a sheet corrects for how many minutes a net was soaked, while Ana writes that row's note. Expected: both merge.
# With CONTROL=1 the column is called soak_minutes.
. "$(dirname "$0")/../lib.sh"
column=$(pick soak_time soak_minutes)
start "CREATE TABLE nets (site TEXT, $column INTEGER, note TEXT); INSERT INTO nets VALUES ('weir', 15, NULL), ('mill', 25, NULL), ('ford', 35, NULL)" ana
must on office export nets nets.csv
send ana "UPDATE nets SET note = 'torn' WHERE site = 'mill'"
must on office sync
sed -i s/25/27/ nets.csv
works on office import nets nets.csv --replace
want "the mill's net" "$(ask office "SELECT $column, note FROM nets WHERE site = 'mill'")" 27,torn
