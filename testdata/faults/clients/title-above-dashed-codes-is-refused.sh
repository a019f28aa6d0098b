#!/usr/bin/env bash
# F202. A workbook has a title above its header, and shows its only numbers as 12-34. It comes in. CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
python3 - "$(pick '00\-00' General)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["Plots of May"], ["site", "plot"], ["ford", 1234], ["weir", 2345], ["mill", 3456]]:
    book.active.append(row)
for cell in book.active["B"]:
    cell.number_format = sys.argv[1]
book.save("sheet.xlsx")
END
works imported office plots sheet.xlsx
want "the rows" "$(ask office "SELECT count(*) FROM plots")" 3
