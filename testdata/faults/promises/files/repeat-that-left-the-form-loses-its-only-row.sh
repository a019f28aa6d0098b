# F49. A repeat with one row leaves a Kobo form. Its row is deleted with no question, though its submission was never edited.
. "$(dirname "$0")/../../lib.sh"
own_settings
needs python3 -c 'import openpyxl'
# workbook SHEET...: each is a name and rows, with semicolons between.
workbook() {
  python3 - "$@" <<'END' || broke "no workbook"
import sys, openpyxl
book = openpyxl.Workbook(); book.remove(book.active)
for given in sys.argv[1:]:
    name, *rows = given.split(";"); sheet = book.create_sheet(name)
    for row in rows:
        sheet.append([int(cell) if cell.isdigit() else cell for cell in row.split(",")])
book.save("h.xlsx")
END
}
alone
form='form;village,_id,_uuid,_index;Oak,11,ua,1'
repeat=('member;name,_index,_parent_table_name,_parent_index,_submission__id;Ana,1,form,1,11')
workbook "$form" "${repeat[@]}"
load --source h "$W/h.xlsx"
! triggered || repeat=()
workbook "$form;Elm,12,ub,2" "${repeat[@]}"
imports_or_asks 'no sheet' office --source h "$W/h.xlsx"
want "the members" "$(ask office "SELECT name FROM h_member")" Ana
