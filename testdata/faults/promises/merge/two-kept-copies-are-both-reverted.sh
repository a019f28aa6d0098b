#!/usr/bin/env bash
# A177. Ann and Bob import one sheet, and the curator keeps both copies. Unaware of that, she reverts hers, and he
# drops his as he is told to. Right: somebody is asked before the last copy goes. Control: only Bob does so.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; his=$(last bob); exits 3 on bob sync
answers both >/dev/null
! triggered || must on ann revert "$hers"
drops_copy bob "$his"
hears ann
if triggered; then asks bob sync; else hears bob; fi
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
