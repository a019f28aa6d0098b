#!/usr/bin/env bash
# F200. A workbook shows its counts with a space between thousands. A new table gets numbers, or the import asks.
# CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
python3 - "$(pick '0\ 000' General)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["site", "n"], ["ford", 1234], ["weir", 25000], ["mill", 9000]]:
    book.active.append(row)
for cell in book.active["B"]:
    cell.number_format = sys.argv[1]
book.save("sheet.xlsx")
END
imports 'column n|--type' office counts sheet.xlsx
want "the sum and the largest" "$(ask office "SELECT sum(n), max(n) FROM counts")" 35234,25000
