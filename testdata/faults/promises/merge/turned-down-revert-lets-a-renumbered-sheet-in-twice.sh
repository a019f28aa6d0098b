#!/usr/bin/env bash
# A180. Ann and Bob import one sheet. Bob gives his rows short ids, begins to revert his import, and keeps them all with ours.
# Right: the two copies clash. Control: he begins no revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann
enters bob; his=$(last bob); edit bob "UPDATE birds SET id = n"
if triggered; then exits 3 on bob revert "$his"; must on bob resolve --ours; must on bob commit -m kept; fi
asks bob sync
want "the rows" "$(ask bob "SELECT count(*) FROM birds")" 20
