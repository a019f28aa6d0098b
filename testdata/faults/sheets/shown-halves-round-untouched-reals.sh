#!/usr/bin/env bash
# Masses were weighed to half a gram. A spreadsheet shows the column without decimals, and rounds halves up. The file is what LibreOffice saves.
# Right: the masses stay, or a refusal. In the control no mass ends in .5.
. "$(dirname "$0")/../lib.sh"
control_may_ask=1
half=$(pick 5 6)
alone "CREATE TABLE catches (id INTEGER PRIMARY KEY, grams REAL); INSERT INTO catches VALUES (1, 12.$half), (2, 22.$half), (3, 40.$half), (4, 15), (5, 7.$half), (6, 30.$half)"
must on office export catches catches.csv
printf '%s\n' id,grams 1,13 2,23 3,41 4,15 5,8 6,31 > catches.csv
doubtful 'digits|grams' office catches catches.csv --update
want masses "$(ask office "SELECT grams FROM catches")" "12.$half 22.$half 40.$half 15.0 7.$half 30.$half"
