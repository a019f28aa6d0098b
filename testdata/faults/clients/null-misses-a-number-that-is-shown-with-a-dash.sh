#!/usr/bin/env bash
# F204. A cell holds 9999, and is shown as 99-99. With --null 9999 it has no value. CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (site TEXT PRIMARY KEY, plot TEXT)"
python3 - "$(pick '00\-00' General)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["site", "plot"], ["ford", 1234], ["weir", 9999]]:
    book.active.append(row)
for cell in book.active["B"]:
    cell.number_format = sys.argv[1]
book.save("sheet.xlsx")
END
imports null office plots sheet.xlsx --null 9999
want "the sites without a plot" "$(ask office "SELECT site FROM plots WHERE plot IS NULL")" weir
