#!/usr/bin/env bash
# A112. Ann reverts her import, and imports the corrected sheet. Bob has corrected one of the old rows, and that is kept.
# Right: the sheet's 20 rows, each once. Control: she deletes the old rows in the commit of her second import.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann bob
save bob "UPDATE birds SET n = 99 WHERE species = 'sp1'"
if triggered; then must on ann revert HEAD; else must on ann sql "DELETE FROM birds"; fi
sed -i 's/sp7,7/sp7,70/' sheet.csv
enters ann; exits 3 on ann sync
answers ours
want "the rows, and the sum of sp1" "$(ask office "SELECT count(*), sum(n) FILTER (WHERE species = 'sp1') FROM birds")" 20,99
