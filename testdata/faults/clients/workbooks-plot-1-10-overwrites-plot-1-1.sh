#!/usr/bin/env bash
# A workbook shows the plot 1.10, as a number with two decimals. Its count goes to the text key 1.10, or the import is refused.
# CONTROL=1 has the plot as text.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO plots VALUES ('1.1', 4), ('1.10', NULL), ('1.11', NULL)"
python3 - "$(pick number text)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
book.active.append(["plot", "n"])
for plot, n in ("1.10", 77), ("1.11", 31):
    book.active.append([float(plot) if sys.argv[1] == "number" else plot, n])
    book.active.cell(book.active.max_row, 1).number_format = "0.00"
book.save("plots.xlsx")
END
imports '1\.1|format' office plots plots.xlsx --update
want "the plots" "$(ask office "SELECT * FROM plots")" "1.1,4 1.10,77 1.11,31"
