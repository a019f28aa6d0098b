#!/usr/bin/env bash
# F220. A cell holds 9999, and is shown as 99-99. Right: with --null 99-99 it has no value in a TEXT, or the file is refused.
# CONTROL=1 has the codes as text. The expected result is model-labelled.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (site TEXT PRIMARY KEY, plot TEXT)"
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
for row in [["site", "plot"], ["ford", "12-34"], ["weir", "99-99"]]:
    book.active.append(row)
for place in ["B2", "B3"]:
    cell = book.active[place]
    if sys.argv[1] == "formatted":
        cell.value, cell.number_format = int(cell.value.replace("-", "")), r"00\-00"
book.save("sheet.xlsx")
END
imports null office plots sheet.xlsx --null 99-99
want "the plots" "$(ask office "SELECT site, coalesce(plot, 'none') FROM plots")" "ford,12-34 weir,none"
