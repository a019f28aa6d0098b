#!/usr/bin/env bash
# F160. The format 0\.00 shows 110 as 1.10. Right: a TEXT gets 110 or 1.10. CONTROL=1 has no format.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT)"
python3 -c 'import openpyxl,sys; b=openpyxl.Workbook(); s=b.active; s.append(["k","v"]); s.append(["a",110]); s["B2"].number_format=sys.argv[1]; b.save("f.xlsx")' "$(pick '0\.00' General)" || broke workbook
imports format office t "$PWD/f.xlsx"
v=$(ask office "SELECT v FROM t"); [[ $v == 110 || $v == 1.10 ]] || wrong "$v"
