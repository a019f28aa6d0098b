#!/usr/bin/env bash
# T151. The format \0000000000 shows the phone number 712345678 as 0712345678. The expected result is model-labelled.
# Right: a TEXT keeps that zero, or the file is refused. CONTROL=1 has the format 0000000000, which shows the same.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT)"
python3 -c 'import openpyxl,sys; b=openpyxl.Workbook(); s=b.active; s.append(["k","v"]); s.append(["a",712345678]); s["B2"].number_format=sys.argv[1]; b.save("f.xlsx")' "$(pick '\0000000000' 0000000000)" || broke workbook
imports format office t "$PWD/f.xlsx"
want "the number" "$(ask office "SELECT v FROM t")" 0712345678
