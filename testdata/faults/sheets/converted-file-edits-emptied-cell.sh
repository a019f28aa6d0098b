#!/usr/bin/env bash
# The office exports masses in grams, and later changes the unit. Ana then empties J1's mass.
# The office converts its old file to milligrams, corrects J1 in it, and imports it. Both have written that cell.
# Right: a conflict row, or the import asks. In the control Ana writes another number, which clashes.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, mass_g REAL); INSERT INTO catches VALUES ('J1', 0.5), ('J2', 0.25)" ana
must on office export catches catches.csv
send office "ALTER TABLE catches ADD COLUMN mass_mg REAL; UPDATE catches SET mass_mg = mass_g * 1000; ALTER TABLE catches DROP COLUMN mass_g"
must on ana sync; send ana "UPDATE catches SET mass_mg = $(pick NULL 50) WHERE jar = 'J1'"; must on office sync
printf '%s\n' jar,mass_mg J1,510.0 J2,250.0 > catches.csv
doubtful 'mass_mg|version' office catches catches.csv --update
wrong "J1 is $(ask office "SELECT mass_mg FROM catches WHERE jar = 'J1'"), with no conflict row"
