#!/usr/bin/env bash
# A sheet has May's rows, an empty row, and June's under a header with one more column. Every row comes in, or the import is refused.
# CONTROL=1 has one header.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER, note TEXT)"
python3 - "$(pick two one)" <<'END' || broke "can't write the workbook"
import openpyxl, sys
book = openpyxl.Workbook()
header, may, june = ["site", "n", "note"], [["ford", 1], ["mill", 5]], [["pool", 7, "dry"], ["weir", 9, "wet"]]
for row in [header[:2], *may, [], header, *june] if sys.argv[1] == "two" else [header, *may, *june]:
    book.active.append(row)
book.save("months.xlsx")
END
imports 'header' office counts months.xlsx
want "the sites" "$(ask office "SELECT site FROM counts")" "ford mill pool weir"
