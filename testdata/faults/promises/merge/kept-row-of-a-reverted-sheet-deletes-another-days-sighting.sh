#!/usr/bin/env bash
# A170. Ann reverts her import of May's sheet, while Bob corrects one of its counts. Cy enters that species in June, and that lands.
# The curator keeps Bob's row. Right: Cy's stays. Control: Cy's count differs from May's too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob cy
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hers=$(last ann); hears ann bob
must on ann revert "$hers"; hears ann cy
save cy "INSERT INTO birds (site, day, species, n) VALUES ('A', '2026-06-20', 'sp2', $(pick 2 40))"
clash bob "UPDATE birds SET n = 77 WHERE species = 'sp2'"
answers theirs
want "Cy's rows" "$(ask office "SELECT count(*) FROM birds WHERE day = '2026-06-20'")" 1
