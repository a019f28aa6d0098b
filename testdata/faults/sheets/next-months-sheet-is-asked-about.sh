#!/usr/bin/env bash
# Each month's sheet is saved under one name. Its year and month are numbers, as in the Portal project's plots.
# Expected: August's rows are added without a question, as in 0.3.0. CONTROL=1 gives August's file another name.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (year INTEGER, month INTEGER, plot INTEGER, treatment TEXT)"
month() { echo year,month,plot,treatment; for plot in $(seq 24); do echo "2025,$1,$plot,control"; done; }
month 7 >office/sheet.csv
must on office import plots "$W/office/sheet.csv"
must on office commit -m July
next=$W/office/$(pick sheet august).csv
month 8 >"$next"
works on office import plots "$next"
want "the rows" "$(ask office "SELECT count(*) FROM plots")" 48
