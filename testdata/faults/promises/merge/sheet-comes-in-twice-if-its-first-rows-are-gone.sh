#!/usr/bin/env bash
# A202. Ann imports a sheet of 100 rows, whose first 8 are of a site that Bob has deleted. Those wait, and 92 land.
# Bob reverts his deletion, and Ann, who misses her 8 rows, imports the very same file again.
# Right: the import or her sync asks. Control: only 7 rows are of that site.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
first=$(pick 8 7)
{ echo site,species,n; for i in $(seq 100); do echo "$( ((i <= first)) && echo B || echo A),sp$i,$i"; done; } >sheet.csv
edit bob "DELETE FROM sites WHERE code = 'B'"; slip=$(last bob); hears bob
must on ann import birds "$PWD/sheet.csv"; exits 3 on ann sync -m sheet
must on bob revert "$slip"; hears bob; quiet ann sync
given "the rows at A" "$(ask ann "SELECT count(*) FROM birds WHERE site = 'A'")" $((101 - first))
run on ann import birds "$PWD/sheet.csv"
! refused "would add them again" || right "it asks"
((code == 0)) || broke "the import failed"
run on ann sync -m again; hears office
want "the rows at A" "$(ask office "SELECT count(*) FROM birds WHERE site = 'A'")" $((101 - first))
