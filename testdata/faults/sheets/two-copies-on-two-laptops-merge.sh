#!/usr/bin/env bash
# One export is mailed to two people. They edit different cells, and import their copies on their own laptops before they sync.
# Right: all the edits merge, and nothing asks or waits.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); INSERT INTO s VALUES (1, 111, 222), (2, 333, 444)" ana ben
quiet office export s "$W/s.csv" || exit 2
take() { sed "$2" s.csv >"$1.csv"; on "$1" import --replace s "$W/$1.csv" || exit 1; }
take ana 's/111/6/; /^2,/d'
take ben 's/222/7/; $a3,8,9,'
on ana sync -m Import && on ben sync -m Import && on office sync || exit 1
want "the rows" "$(ask office "SELECT * FROM s")" "1,6,7 3,8,9"
