#!/usr/bin/env bash
# A view gives the depths in centimetres, and a column that the table lacks. The office deletes that column from the export,
# edits one note, saves it under a new name, and imports it into the table.
# Right: only the note changes, or a refusal. The control's view leaves the depths as they are.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth REAL, note TEXT); INSERT INTO sites VALUES (1, 1.26, 'dry'), (2, 0.44, 'wet'), (3, 2.71, 'icy');
  CREATE VIEW report AS SELECT id, $(pick 'depth * 100' depth) AS depth, note, depth > 1 AS deep FROM sites" ben
must on office export report report.csv
cut -d, -f1-3 report.csv | sed s/wet/flooded/ > checked.csv
doubtful 'view|query|depth' office sites checked.csv --update
want sites "$(ask office "SELECT * FROM sites")" "1,1.26,dry 2,0.44,flooded 3,2.71,icy"
