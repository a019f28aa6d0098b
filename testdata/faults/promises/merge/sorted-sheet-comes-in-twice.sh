#!/usr/bin/env bash
# A175. Ann imports a sheet. Bob syncs, and imports it too, after he has sorted it by its counts, largest first.
# Right: his import or his sync asks. Control: he doesn't sort it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann bob
{ head -n 1 sheet.csv; tail -n +2 sheet.csv | $(pick tac cat); } >his.csv
run on bob import birds "$PWD/his.csv"
! refused "would add them again" || right "it asks"
((code == 0)) || broke "the import failed"
asks bob sync -m sheet
want "the rows" "$(ask bob "SELECT count(*) FROM birds")" 20
