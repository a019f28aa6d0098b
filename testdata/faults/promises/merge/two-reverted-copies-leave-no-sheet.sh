#!/usr/bin/env bash
# A177. Ann and Bob import one sheet, and his copy waits. She reverts hers and he drops his as he is told to, neither
# having heard of the other. Right: somebody is asked before the last copy goes. Control: only Bob does so.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; his=$(last bob); exits 3 on bob sync
! triggered || asks ann revert "$hers"
drops_copy bob "$his"
asks bob sync; asks ann sync
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
