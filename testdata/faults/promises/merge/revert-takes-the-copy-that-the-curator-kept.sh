#!/usr/bin/env bash
# A110. Ann and Bob import one sheet. The curator keeps Ann's copy and drops Bob's. Ann, who has not heard, reverts hers.
# Right: somebody is asked before the last copy goes. Control: the species is the key, and none is made up.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds ($(pick "id INTEGER PRIMARY KEY," "") site TEXT REFERENCES sites, day DATE, species TEXT $(pick "" "PRIMARY KEY"), n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; exits 3 on bob sync
answers ours >/dev/null
asks ann revert "$hers"
asks ann sync
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
