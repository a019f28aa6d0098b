#!/usr/bin/env bash
# F222. A workbook has no header. Its first plot is "unknown", and the others are shown as 01-02 and 01-03. Its first note comes again.
# Right: it is refused, or all rows come in. CONTROL=1 has the codes as text. The expected result is model-labelled.
. "$(dirname "$0")/../lib.sh"
must "$T" init office; control_may_ask=1
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["ford", "unknown", "dry"], ["weir", "01-02", "dry"], ["mill", "01-03", "wet"]]:
    book.active.append(row)
for place in ["B2", "B3"]:
    cell = book.active[place]
    if sys.argv[1] == "formatted":
        cell.value, cell.number_format = int(cell.value.replace("-", "")), r"00\-00"
book.save("sheet.xlsx")
END
imports header office plots sheet.xlsx
want "the rows" "$(ask office "SELECT count(*) FROM plots")" 3
