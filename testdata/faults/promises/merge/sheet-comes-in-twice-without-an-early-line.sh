#!/usr/bin/env bash
# A203. Ann imports a sheet of 100 rows. Its third line is a slip, so she deletes that row from the table and from the sheet.
# Later she adds a line at the sheet's end, and imports it again.
# Right: the import asks. Control: she leaves the third line in the sheet.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
{ echo site,species,n; for i in $(seq 100); do echo "A,sp$i,$i"; done; } >sheet.csv
must on ann import birds "$PWD/sheet.csv"; must on ann sync -m sheet
save ann "DELETE FROM birds WHERE species = 'sp3'"
! triggered || sed -i /,sp3,/d sheet.csv
echo A,coot,7 >>sheet.csv
run on ann import birds "$PWD/sheet.csv"
! refused "would add them again" || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again; hears office
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 101
