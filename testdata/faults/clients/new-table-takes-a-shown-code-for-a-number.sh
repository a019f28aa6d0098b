# M229. A workbook shows 7 as A-007, and makes a new table. Right: the import asks for the column's type, and takes that answer.
# CONTROL=1: the number is money.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must python3 -c 'import sys, openpyxl
book = openpyxl.Workbook()
for row in ["site", "tag"], ["weir", 7], ["ford", 8]: book.active.append(row)
for cell in book.active["B"][1:]: cell.number_format = sys.argv[1]
book.save("tags.xlsx")' "$(pick '"A-"000' '"$"#,##0')"
run on office import tags "$W/tags.xlsx"
if ! control; then
  refused "--type tag=INTEGER" || wrong "no question"
  works on office import tags "$W/tags.xlsx" --type tag=INTEGER
fi
want "the tags" "$(ask office "SELECT tag FROM tags ORDER BY 1")" "7 8"
