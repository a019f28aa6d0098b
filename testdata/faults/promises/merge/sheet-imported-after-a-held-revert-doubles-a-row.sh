#!/usr/bin/env bash
# A140. Bob has corrected a row of Ann's sheet, so that row of her revert waits. She then imports the sheet again.
# Right: keeping his correction leaves each row once. The import is refused until that is decided.
# If it then names that row, she takes it out of the sheet.
# Control: her second sheet lacks that row.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann bob
save bob "UPDATE birds SET n = 99 WHERE species = 'sp1'"
must on ann revert HEAD
exits 3 on ann sync
triggered || sed -i /,sp1,/d sheet.csv
run on ann import birds "$PWD/sheet.csv"
decided=
if triggered && refused "revert waits"; then answers ours; decided=1; hears ann; run on ann import birds "$PWD/sheet.csv"; fi
if [ -n "$decided" ] && refused "still has 1 of them" && refused "species='sp1'"; then sed -i /,sp1,/d sheet.csv; run on ann import birds "$PWD/sheet.csv"; fi
((code == 0)) || broke "the import failed"
must on ann commit -m sheet; run on ann sync
if [ -n "$decided" ]; then hears office; else answers ours; fi
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
