#!/usr/bin/env bash
# A copy of an export ends in the middle of a count, so its last line has no trail_row and no line end. A cut in an earlier column is refused.
# This one is refused too, or nothing changes.
# CONTROL=1 copies the whole file.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must on office sql "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, fish INTEGER)"
must on office sql "INSERT INTO counts VALUES (1, 'weir', 125), (2, 'ford', 137), (3, 'mill', 141), (4, 'pool', 152)"
must on office commit -m Counts
must on office export counts out.csv
must python3 -c '
import sys
whole = open("out.csv", "rb").read()
with open("copy.csv", "wb") as out:
    out.write(whole if sys.argv[1] == "1" else whole[:whole.index(b",137") + 3])' "${CONTROL:-0}"
imports 'cut|short|fields|ends' office counts copy.csv --replace
want "the counts" "$(ask office "SELECT fish FROM counts ORDER BY id")" "125 137 141 152"
