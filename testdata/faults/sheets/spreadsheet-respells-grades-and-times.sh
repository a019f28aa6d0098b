#!/usr/bin/env bash
# An export comes back from a spreadsheet untouched. LibreOffice, with "Detect special numbers", saves the grade 3- as -3,
# 10 pm as 10:00:00 PM, and 1:30.5 as 01:30.50. Expected: the table keeps its texts, or the import asks.
# CONTROL=1 has texts whose respellings are known: 007, 9:05 and 3-4.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bats (id INTEGER PRIMARY KEY, grade TEXT, began TEXT, call TEXT);
  INSERT INTO bats VALUES (1, $(pick "'3-', '10 pm', '1:30.5'" "'007', '9:05', '3-4'"))"
must on office export bats bats.csv
printf 'id,grade,began,call\n1,%s\n' "$(pick "-3,10:00:00 PM,01:30.50" "7,09:05:00 AM,4-Mar")" >bats.csv
try office import bats bats.csv --update
want "changed cells" "$(ask office "SELECT count(*) FROM trail_diff('HEAD', 'WORKING')")" 0
