#!/usr/bin/env bash
# A workbook shows 007 by the format 000, and its writer spells that number 7.0. It is the code 007, or the import is refused.
# CONTROL=1 spells it 7.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE rings (ring TEXT PRIMARY KEY, mass INTEGER)"
python3 - <<'END' || broke "can't write the workbook"
import openpyxl
book = openpyxl.Workbook()
book.active.append(["ring", "mass"])
book.active.append([7, 31])
book.active["A2"].number_format = "000"
book.save("made.xlsx")
END
must xl made.xlsx rings.xlsx '<v>7</v>' "<v>$(pick 7.0 7)</v>"
imports '007|format' office rings rings.xlsx
want "the ring" "$(ask office "SELECT ring FROM rings")" 007
