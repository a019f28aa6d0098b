#!/usr/bin/env bash
# A workbook has the covers 30 and 40, in per cent. Ana corrects the second by typing 45%, which a spreadsheet keeps as 0.45 in a
# percent format. Expected: the import asks, or says what it did, as it refuses 45% in a CSV file. With CONTROL=1 she types 45.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE plots (id INTEGER PRIMARY KEY, cover REAL); INSERT INTO plots VALUES (1, 30), (2, 40)"
must on office export plots plots.xlsx
styles=$(python3 -c 'import re, zipfile; print(re.search(r"<cellXfs count=.(\d+)", zipfile.ZipFile("plots.xlsx").read("xl/styles.xml").decode())[1])') || exit 2
xl plots.xlsx styled.xlsx '</cellXfs>' '<xf numFmtId="9" fontId="0" fillId="0" borderId="0" xfId="0"/></cellXfs>' xl/styles || exit 2
xl styled.xlsx edited.xlsx 's="0"><v>40.0<' "$(pick "s=\"$styles\"><v>0.45<" 's="0"><v>45<')" || exit 2
said=$(on office import plots edited.xlsx --update 2>&1) || { echo "refused, which is right"; exit 0; }
[[ $said != *%* ]] || { echo "it says so, which is right"; exit 0; }
want "the covers" "$(ask office "SELECT cover FROM plots")" "30.0 45.0"
