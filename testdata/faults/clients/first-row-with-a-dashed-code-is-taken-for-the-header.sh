#!/usr/bin/env bash
# F201. A workbook has no header, and shows its codes as 12-34. It is refused, or all rows come in. CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
must "$T" init office; control_may_ask=1
python3 - "$(pick '00\-00' General)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["ford", 1234], ["weir", 2345], ["mill", 3456]]:
    book.active.append(row)
for cell in book.active["B"]:
    cell.number_format = sys.argv[1]
book.save("sheet.xlsx")
END
imports header office plots sheet.xlsx
want "the rows" "$(ask office "SELECT count(*) FROM plots")" 3
