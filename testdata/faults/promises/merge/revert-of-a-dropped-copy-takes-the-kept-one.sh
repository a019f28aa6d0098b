#!/usr/bin/env bash
# A184. Ann and Bob import one sheet. The curator drops his copy. Bob, who has not heard, wants to revert his import.
# Right: he is told to pull and drop it, after which nothing waits and Ann's copy stays. Control: the curator has yet to review.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann
enters bob; his=$(last bob); exits 3 on bob sync
! triggered || answers ours >/dev/null
drops_copy bob "$his"
run on bob sync; held=$code
((held != 3)) || answers theirs >/dev/null
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
want "Bob's exit code" "$held" 0
