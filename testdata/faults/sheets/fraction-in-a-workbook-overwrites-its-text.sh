#!/usr/bin/env bash
# A CSV export has the text "1 1/2". A spreadsheet takes that for 1.5, shown as a fraction. One count is edited, and it is saved as
# a workbook, as LibreOffice does with "detect special numbers". Expected: the text stays, or the import asks. CONTROL=1 keeps it as text.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE nets (id INTEGER PRIMARY KEY, mesh TEXT, n INTEGER); INSERT INTO nets VALUES (1, '1 1/2', 1), (2, 'fine', 2)"
must on office export nets nets.csv
python3 - "$(pick 1.5 "'1 1/2'")" <<'END' || broke "can't write the workbook"
import ast, sys, openpyxl
book = openpyxl.Workbook()
for row in ["id", "mesh", "n"], [1, ast.literal_eval(sys.argv[1]), 1], [2, "fine", 3]:
    book.active.append(row)
book.active["B2"].number_format = "# ?/?"
book.save("saved.xlsx")
END
imports spreadsheet office nets saved.xlsx --update --base HEAD
want "the rows" "$(ask office "SELECT mesh, n FROM nets")" "1 1/2,1 fine,3"
