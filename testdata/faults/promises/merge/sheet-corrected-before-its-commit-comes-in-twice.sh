#!/usr/bin/env bash
# A117. Ann imports a sheet, corrects its day, and commits both. Bob syncs, and imports the same file.
# Right: his import or his sync asks. Control: she commits the import before she corrects the day.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
if triggered; then must on ann import birds "$PWD/sheet.csv"; else enters ann; fi
save ann "UPDATE birds SET day = '2026-05-05'"
hears bob
run on bob import birds "$PWD/sheet.csv"
! refused "would add them again" || right "it asks"
((code == 0)) || broke "the import failed"
asks bob sync -m sheet
want "the rows" "$(ask bob "SELECT count(*) FROM birds")" 20
