#!/usr/bin/env bash
# A view gives the depths in centimetres. The office mails its export to Ben, who edits one note and imports it into the table.
# Right: only the note changes, or a refusal. The control's view computes nothing.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth REAL, note TEXT); INSERT INTO sites VALUES (1, 1.26, 'dry'), (2, 0.44, 'wet'), (3, 2.71, 'icy');
  CREATE VIEW report AS SELECT id, $(pick 'depth * 100' depth) AS depth, note FROM sites" ben
must on office export report report.csv
sed -i s/wet/flooded/ report.csv
doubtful 'view|query|depth' ben sites report.csv --update
want sites "$(ask ben "SELECT * FROM sites")" "1,1.26,dry 2,0.44,flooded 3,2.71,icy"
