#!/usr/bin/env bash
# A205. Ann reverts her sheet, most-rows holds the revert, and the office rejects it. Bob corrects one of the sheet's rows.
# The office then finds the sheet bad after all, and reverts it.
# Right: a conflict row for Bob's row, and the other 19 go. Control: Ann's rejected work is a DELETE.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
rules most-rows 10; hears ann
{ echo site,species,n; for i in $(seq 20); do echo "A,sp$i,$i"; done; } >sheet.csv
must on ann import birds "$PWD/sheet.csv"; must on ann commit -m sheet; sheet=$(last ann); hears ann
if triggered; then must on ann revert "$sheet"; else edit ann "DELETE FROM birds WHERE id > 1"; fi
exits 3 on ann sync; hears office
must on office review --reject "$(waiting)" -m "Not yet"; hears office bob
save bob "UPDATE birds SET n = 99 WHERE species = 'sp1'"; hears office
given "the rows" "$(ask office "SELECT count(*) FROM birds")" 21
run on office revert "$sheet"
! refused "already undone" || wrong "all of the sheet is there, and is called undone"
want "the rows" "$(ask office "SELECT count(*) FROM birds")" 2
