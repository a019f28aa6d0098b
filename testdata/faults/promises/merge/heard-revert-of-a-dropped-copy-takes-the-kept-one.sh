#!/usr/bin/env bash
# A184. Ann and Bob import one sheet. The curator drops her copy. Ann hears of that, and reverts her import.
# Right: nothing clashes, and Bob's copy stays. Control: she doesn't revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; exits 3 on bob sync
answers theirs >/dev/null; hears ann
code=0
! triggered || run on ann revert "$hers"
((code == 0)) || wrong "her revert takes Bob's rows for her own"
hears ann
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
