#!/usr/bin/env bash
# A231. The curator has kept Ann's copy of a sheet, and dropped Bob's. Ann reverts hers, imports another day's, and adds a sample.
# Right: only the old sheet's rows wait, and her sample lands. Control: she imports nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; exits 3 on bob sync
answers ours >/dev/null
must on ann revert "$hers"
printf 'site,day,species,n\nB,2026-06-01,owl,40\n' >sheet.csv
! triggered || enters ann
clash ann "INSERT INTO samples VALUES ('S2', 'B', 5)"
hears office
want "the samples" "$(ask office "SELECT count(*) FROM samples")" 2
