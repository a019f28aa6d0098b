#!/usr/bin/env bash
# A260. The curator has kept Ann's copy of a sheet, and dropped Bob's. Ann's revert of hers waits, and she imports it again, sorted,
# and then with a line corrected too.
# Right: she is refused, or the sheet waits, so the survey has it once. Control: she imports other days', which land.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
# sheet DAY NUMBER...
sheet() { echo site,day,species,n; for i in "${@:2}"; do echo "A,$1,sp$i,$i"; done; }
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
sheet 2026-05-04 1 2 3 4 5 6 >sheet.csv
enters ann; hers=$(last ann); hears ann
enters bob; exits 3 on bob sync
answers ours >/dev/null
must on ann revert "$hers"; exits 3 on ann sync
for third in 3 30; do
  sheet "$(pick 2026-05-04 "2026-06-$(printf %02d $third)")" 6 5 4 $third 2 1 >sheet.csv
  run on ann import birds "$PWD/sheet.csv"
  if ((code == 0)); then must on ann commit -m sorted; else refused "revert waits" || wrong "the refusal gives no reason"; fi
  run on ann sync; hears office
done
want "the rows" "$(ask office "SELECT count(*) FROM birds")" "$(pick 6 18)"
