#!/usr/bin/env bash
# Ana corrects the weir's name in a .sqlite export, and imports it after the table has lost its key. Ben then writes a note there.
# The import must be refused, or else the weir is the same row, and has both edits. Control: a GeoPackage, whose rows have labels.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL)" ana ben
file=$W/survey.$(pick sqlite gpkg)
must on ana export --all "$file"
lite "$file" "UPDATE sites SET name = 'old weir'"
send ben "ALTER TABLE sites DROP PRIMARY KEY"
must on ana sync
try ana import --all "$file"
must on ana sync -m name
must on ben sql "UPDATE sites SET note = 'dry'"
on ben sync -m note
want "the sites" "$(ask ben "SELECT * FROM sites")" "1,old weir,dry"
