#!/usr/bin/env bash
# F203. In an export, somebody gives a column of counts the format 0 000, and edits a note. The note is taken. CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
printf '%s\n' site,n,note ford,1234,dry weir,25000,dry >first.csv
must imported office counts first.csv --key site; must on office commit -m start
must on office export counts "$W/sheet.xlsx"
python3 - "$(pick '0\ 000' General)" <<'END' || broke "can't edit the workbook"
import openpyxl, sys
book = openpyxl.load_workbook("sheet.xlsx")
for cell in book.active["B"]:
    cell.number_format = sys.argv[1]
book.active["C2"] = "wet"
book.save("sheet.xlsx")
END
works imported office counts "$W/sheet.xlsx" --update
want "the counts" "$(ask office "SELECT n, note FROM counts")" "1234,wet 25000,dry"
