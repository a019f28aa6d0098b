#!/usr/bin/env bash
# A script writes a workbook whose totals are formulas. XlsxWriter and libxlsxwriter store 0 for each, and mark the workbook to be worked
# out when it is opened (fullCalcOnLoad). This case writes those parts itself. Expected: a refusal, as for any formula without a result.
# CONTROL=1 has the true results and no mark, as after a save in a spreadsheet.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
A sql "CREATE TABLE counts (id INTEGER PRIMARY KEY, adults INTEGER, young INTEGER, total INTEGER)" || exit 2
python3 - <<'END' || exit 2
import os, zipfile
saved = bool(os.environ.get("CONTROL"))
base = "http://schemas.openxmlformats.org"
main, links = f'xmlns="{base}/spreadsheetml/2006/main"', f"{base}/officeDocument/2006/relationships"
def link(kind, target):
    return f'<Relationships xmlns="{base}/package/2006/relationships"><Relationship Id="rId1" Type="{links}/{kind}" Target="{target}"/></Relationships>'
rows = '<row r="1">' + "".join(f'<c t="inlineStr"><is><t>{h}</t></is></c>' for h in ("id", "adults", "young", "total")) + "</row>"
for r, (adults, young) in enumerate([(12, 4), (30, 9)], 2):
    rows += f'<row r="{r}">' + "".join(f"<c><v>{v}</v></c>" for v in (r - 1, adults, young))
    rows += f"<c><f>B{r}+C{r}</f><v>{adults + young if saved else 0}</v></c></row>"
mark = "" if saved else ' fullCalcOnLoad="1"'
with zipfile.ZipFile("counts.xlsx", "w") as book:
    book.writestr("[Content_Types].xml", f'<Types xmlns="{base}/package/2006/content-types"><Default Extension="xml" ContentType="application/xml"/></Types>')
    book.writestr("_rels/.rels", link("officeDocument", "xl/workbook.xml"))
    book.writestr("xl/_rels/workbook.xml.rels", link("worksheet", "worksheets/sheet1.xml"))
    book.writestr("xl/workbook.xml", f'<workbook {main} xmlns:r="{links}"><sheets><sheet name="Sheet1" sheetId="1" r:id="rId1"/></sheets><calcPr calcId="124519"{mark}/></workbook>')
    book.writestr("xl/worksheets/sheet1.xml", f"<worksheet {main}><sheetData>{rows}</sheetData></worksheet>")
END
said=$(A import counts counts.xlsx 2>&1); code=$?; echo "$said"
if [ $code != 0 ]; then [ -z "${CONTROL:-}" ] && grep -qi formula <<<"$said" && exit 0; exit 2; fi
want "the totals" "$(ask a "SELECT total FROM counts")" "16 39"
