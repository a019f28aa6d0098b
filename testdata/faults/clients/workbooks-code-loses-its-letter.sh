#!/usr/bin/env bash
# M229. The formats "A-"000 and "B-"000 show 7 as A-007 and B-007. Right (model-labelled): a TEXT gets what is shown, or the
# import asks. CONTROL=1 has the codes as text.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, plot TEXT)"
python3 - "$(pick formatted typed)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
book.active.append(["id", "plot"])
for row in [[1, 7], [2, 7]] if sys.argv[1] == "formatted" else [[1, "A-007"], [2, "B-007"]]:
    book.active.append(row)
book.active["B2"].number_format = '"A-"000'
book.active["B3"].number_format = '"B-"000'
book.save("counts.xlsx")
END
imports 'shown|format' office counts "$W/counts.xlsx"
want "the plots" "$(ask office "SELECT plot FROM counts")" "A-007 B-007"
