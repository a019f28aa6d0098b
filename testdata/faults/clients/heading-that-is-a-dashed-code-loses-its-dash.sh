#!/usr/bin/env bash
# F223. A wide sheet has a column for each plot, and shows their headings as 01-01 and 01-02, as the table names them.
# Right: it comes in. CONTROL=1 has the headings as text. The expected result is model-labelled.
. "$(dirname "$0")/../lib.sh"
alone 'CREATE TABLE counts (species TEXT PRIMARY KEY, "01-01" INTEGER, "01-02" INTEGER)'
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["species", "01-01", "01-02"], ["heron", 5, 6]]:
    book.active.append(row)
for place in ["B1", "C1"]:
    cell = book.active[place]
    if sys.argv[1] == "formatted":
        cell.value, cell.number_format = int(cell.value.replace("-", "")), r"00\-00"
book.save("sheet.xlsx")
END
works imported office counts sheet.xlsx
want "the counts" "$(ask office "SELECT * FROM counts")" heron,5,6
