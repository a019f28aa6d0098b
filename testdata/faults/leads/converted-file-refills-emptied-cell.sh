#!/usr/bin/env bash
# The office exports masses in grams, and later changes the unit as docs/guides/units.md says. Ana then empties J1's mass, which was a mistake.
# The office converts its old file to milligrams, adds a jar, and imports it. Expected: J1 stays empty, or the import asks or refuses.
# CONTROL=1: Ana writes another number, which clashes.
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, mass_g REAL); INSERT INTO catches VALUES ('J1', 0.5), ('J2', 0.25)" ana
must on office export catches catches.csv
save office "ALTER TABLE catches ADD COLUMN mass_mg REAL; UPDATE catches SET mass_mg = mass_g * 1000; ALTER TABLE catches DROP COLUMN mass_g"
mass=50; triggered && mass=NULL
must on ana sync; save ana "UPDATE catches SET mass_mg = $mass WHERE jar = 'J1'"; must on office sync
printf 'jar,mass_mg\nJ1,500.0\nJ2,250.0\nJ3,7.0\n' >catches.csv
runs office import catches catches.csv --update; ((code == 0)) || exit 0
want "jars of 500 mg" "$(ask office "SELECT count(*) FROM catches WHERE mass_mg = 500")" 0
