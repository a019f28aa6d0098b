#!/usr/bin/env bash
# A113. Bob deletes a sheet's rows by a slip, and Ann imports it again. He syncs, and reverts his deletion.
# Right: the rows are there once, or he is asked. Control: she doesn't import it again.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann bob
edit bob "DELETE FROM birds"; slip=$(last bob); hears bob ann
if triggered; then enters ann; fi
hears ann bob
asks bob revert "$slip"
want "the rows" "$(ask bob "SELECT count(*) FROM birds")" 20
