#!/usr/bin/env bash
# Loggers write their mark for no value with the decimals of the other readings: -999.000, or -999,0 beside decimal commas.
# Right: under --null -999 that reading is NULL, or the file is refused. The control writes -999.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE readings (id INTEGER PRIMARY KEY, degrees REAL)"
printf '%s\n' id,degrees 1,12.500 "2,$(pick -999.000 -999)" 3,0.125 > points.csv
printf '%s\n' 'id;degrees' '4;12,5' "5;$(pick -999,0 -999)" '6;0,1' > commas.csv
for file in points.csv commas.csv; do
  run on office import readings $file --null -999
  ((code == 0)) || { ! control && refused 999; } || wrong "exit $code"
done
want "readings of -999" "$(ask office "SELECT count(*) FROM readings WHERE degrees = -999")" 0
