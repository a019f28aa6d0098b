#!/usr/bin/env bash
# F221. Sorting has put the row of trap "A1:", whose plot is "lost", above the header. The other plots are shown as 01-02 and 01-03.
# Right: the file is refused, or all rows come in. CONTROL=1 has the codes as text. The expected result is model-labelled.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE traps (label TEXT PRIMARY KEY, plot TEXT, note TEXT)"; control_may_ask=1
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["A1:", "lost", "flooded"], ["label", "plot", "note"], ["N2", "01-02", "wet"], ["N3", "01-03", "dry"]]:
    book.active.append(row)
for place in ["B3", "B4"]:
    cell = book.active[place]
    if sys.argv[1] == "formatted":
        cell.value, cell.number_format = int(cell.value.replace("-", "")), r"00\-00"
book.save("sheet.xlsx")
END
imports header office traps sheet.xlsx
want "the rows" "$(ask office "SELECT count(*) FROM traps")" 3
