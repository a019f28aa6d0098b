#!/usr/bin/env bash
# A CSV export is opened in a spreadsheet, which takes the texts 5%, $7 and 10:30 for numbers. One count is edited, and it is saved
# as a workbook. The cells here are those that LibreOffice wrote, with "detect special numbers".
# Expected: the texts stay, or the import asks. CONTROL=1 saves it as CSV.
. "$(dirname "$0")/../lib.sh"
respelled=keep
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, cover TEXT, fee TEXT, began TEXT, n INTEGER);
  INSERT INTO t VALUES (1, '5%', '\$7', '10:30', 1), (2, 'trace', 'free', 'dawn', 2)"
must on office export t t.csv
printf '%s\n' id,cover,fee,began,n '1,5.00%,$7.00,10:30:00 AM,1' 2,trace,free,dawn,3 >saved.csv
python3 - <<'END' || broke "can't write the workbook"
import zipfile
main = "http://schemas.openxmlformats.org/spreadsheetml/2006/main"
rel = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
def cell(v):
    if isinstance(v, str):
        return f'<c t="inlineStr"><is><t>{v}</t></is></c>'
    return '<c s="%d"><v>%s</v></c>' % (v if isinstance(v, tuple) else (0, v))
def links(*parts):
    body = "".join(f'<Relationship Id="r{n}" Type="{rel}/{kind}" Target="{to}"/>' for n, (kind, to) in enumerate(parts))
    return f'<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">{body}</Relationships>'
rows = [["id", "cover", "fee", "began", "n"], [1, (1, 0.05), (2, 7), (3, 0.4375), 1], [2, "trace", "free", "dawn", 3]]
with zipfile.ZipFile("saved.xlsx", "w") as book:
    book.writestr("_rels/.rels", links(("officeDocument", "xl/workbook.xml")))
    book.writestr("xl/_rels/workbook.xml.rels", links(("worksheet", "worksheets/sheet1.xml"), ("styles", "styles.xml")))
    book.writestr("xl/workbook.xml", f'<workbook xmlns="{main}" xmlns:r="{rel}"><sheets><sheet name="t" sheetId="1" r:id="r0"/></sheets></workbook>')
    book.writestr("xl/styles.xml", f'<styleSheet xmlns="{main}"><cellXfs>' + "".join(f'<xf numFmtId="{n}"/>' for n in (0, 10, 8, 19)) + "</cellXfs></styleSheet>")
    book.writestr("xl/worksheets/sheet1.xml", f'<worksheet xmlns="{main}"><sheetData>'
                  + "".join("<row>" + "".join(map(cell, row)) + "</row>" for row in rows) + "</sheetData></worksheet>")
END
imports "spreadsheet" office t "saved.$(pick xlsx csv)" --update --base HEAD
want "the rows" "$(ask office "SELECT cover, fee, began, n FROM t")" '5%,$7,10:30,1 trace,free,dawn,3'
