#!/usr/bin/env bash
# A113. Bob deletes a sheet's rows by a slip. Ann imports the sheet again, while he reverts his deletion.
# Right: the rows are there once, or somebody is asked. Control: he too imports the sheet again.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann bob
save bob "DELETE FROM birds"
hears ann; enters ann; hears ann
if triggered; then asks bob revert HEAD; else enters bob; fi
asks bob sync
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
