#!/usr/bin/env bash
# F190. The format 00\-00 shows 102 as 01-02. A TEXT gets what is shown, and an INTEGER the number. CONTROL=1 has the codes as text.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (plot TEXT PRIMARY KEY, serial INTEGER)"
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
book.active.append(["plot", "serial"])
for row in [[102, 102], [1234, 1234]] if sys.argv[1] == "formatted" else [["01-02", 102], ["12-34", 1234]]:
    book.active.append(row)
for cell in ["A2", "A3", "B2", "B3"]:
    book.active[cell].number_format = r"00\-00"
book.save("plots.xlsx")
END
works imported office plots plots.xlsx
want "the plots" "$(ask office "SELECT plot, serial FROM plots")" "01-02,102 12-34,1234"
