#!/usr/bin/env bash
# A query gives the names in capitals. The office mails its export to Ben, who edits one note and imports it into the table.
# Right: only the note changes, or a refusal. The control's query computes nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', 'dry'), (2, 'fen', 'wet')" ben
must on office export --query "SELECT id, $(pick 'upper(name)' name) AS name, note FROM sites" report.csv
sed -i s/wet/flooded/ report.csv
doubtful 'view|query|name' ben sites report.csv --update
want sites "$(ask ben "SELECT * FROM sites")" "1,weir,dry 2,fen,flooded"
