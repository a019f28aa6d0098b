#!/usr/bin/env bash
# F224. A workbook shows its postcodes as 010 01, 040 01 and 811 01, under a plain header. Right: a new table gets all three rows.
# CONTROL=1 has the postcodes as text. The expected result is model-labelled.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["town", "postcode"], ["Zilina", "010 01"], ["Kosice", "040 01"], ["Bratislava", "811 01"]]:
    book.active.append(row)
for place in ["B2", "B3", "B4"]:
    cell = book.active[place]
    if sys.argv[1] == "formatted":
        cell.value, cell.number_format = int(cell.value.replace(" ", "")), r"000\ 00"
book.save("sheet.xlsx")
END
works imported office towns sheet.xlsx
want "the rows" "$(ask office "SELECT count(*) FROM towns")" 3
