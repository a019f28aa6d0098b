#!/usr/bin/env bash
# In an exported CSV file, Ana completes the date 2026-05 to 2026-05-14, adds trap 7 to the list "3, 4", and corrects the range 2-3
# to 2.5-3. All are TEXT. No program makes such changes. Expected: the import takes the three edits, or asks.
# CONTROL=1 imports with --verbatim.
. "$(dirname "$0")/../lib.sh"
q "$T" init a || exit 2
q A sql "CREATE TABLE finds (id INTEGER PRIMARY KEY, day TEXT, traps TEXT, depth TEXT);
  INSERT INTO finds VALUES (1, '2026-05', '3, 4', '2-3')" && q A commit -m start && q A export finds finds.csv || exit 2
printf 'id,day,traps,depth\n1,2026-05-14,"3, 4, 7",2.5-3\n' >finds.csv
try a import finds finds.csv --update ${CONTROL:+--verbatim}
want "the row" "$(ask a "SELECT day || '/' || replace(traps, ', ', '+') || '/' || depth FROM finds")" "2026-05-14/3+4+7/2.5-3"
