#!/usr/bin/env bash
# A182. Ann and Bob import one sheet, and he corrects one count. The curator keeps both copies, and deletes his 19 exact duplicates.
# Ann, who has not heard, reverts hers. Right: somebody is asked before the last copy of those goes. Control: all 20 of his are deleted.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann
enters bob; his=$(ask bob "SELECT min(id) || ' AND ' || max(id) FROM birds")
clash bob "UPDATE birds SET n = 77 WHERE species = 'sp20'"
answers both >/dev/null
save office "DELETE FROM birds WHERE id BETWEEN $his $(pick "AND n <> 77" "")"
asks ann revert "$hers"
asks ann sync
hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 20
