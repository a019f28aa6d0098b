package xlsx

import (
	"archive/zip"
	"bytes"
	"fmt"
	"html"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// namespaces are those of a workbook that was saved as Strict.
const namespaces = ` xmlns="http://purl.oclc.org/ooxml/spreadsheetml/main" xmlns:r="http://purl.oclc.org/ooxml/officeDocument/relationships"`

// book makes a workbook as other programs write one, with shared strings. Style i+1 has formats[i].
func book(t *testing.T, settings string, formats []string, sheets ...string) grid.Input {
	var codes, styles, names, links string
	for i, code := range formats {
		codes += fmt.Sprintf(`<numFmt numFmtId="%d" formatCode="%s"/>`, 200+i, html.EscapeString(code))
		styles += fmt.Sprintf(`<xf numFmtId="%d"/>`, 200+i)
	}
	parts := map[string]string{
		"_rels/.rels": `<Relationships><Relationship Type="x/officeDocument" Target="/xl/workbook.xml"/>` +
			`<Relationship Type="x/customProperties" Target="docProps/custom.xml"/></Relationships>`,
		"docProps/custom.xml": `<Properties xmlns="http://purl.oclc.org/ooxml/officeDocument/customProperties" ` +
			`xmlns:vt="http://purl.oclc.org/ooxml/officeDocument/docPropsVTypes"><property pid="2" name="due"><vt:filetime>2026-01-01T00:00:00Z</vt:filetime></property>` +
			`<property pid="3" name="tabletrail.1"><vt:lpwstr>{"format":1,"export":"e1"}</vt:lpwstr></property></Properties>`,
		"xl/styles.xml":        `<styleSheet` + namespaces + `><numFmts>` + codes + `</numFmts><cellXfs><xf numFmtId="0"/>` + styles + `<xf numFmtId="14"/></cellXfs></styleSheet>`,
		"xl/sharedStrings.xml": `<sst><si><t>a</t></si><si><t>b</t></si><si><r><t>ri</t></r><r><t>ch_x000D_</t></r><rPh><t>no</t></rPh></si></sst>`,
	}
	for i, sheet := range sheets {
		names += fmt.Sprintf(`<sheet name="S%d" r:id="r%[1]d"/>`, i)
		links += fmt.Sprintf(`<Relationship Id="r%d" Type="x/worksheet" Target="s%[1]d.xml"/>`, i)
		parts[fmt.Sprintf("xl/s%d.xml", i)] = "<worksheet>" + sheet + "</worksheet>"
	}
	parts["xl/workbook.xml"] = `<workbook` + namespaces + `>` + settings + `<sheets>` + names + `</sheets></workbook>`
	parts["xl/_rels/workbook.xml.rels"] = `<Relationships>` + links +
		`<Relationship Type="x/styles" Target="styles.xml"/><Relationship Type="x/sharedStrings" Target="sharedStrings.xml"/></Relationships>`
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for name, text := range parts {
		w, _ := archive.Create(name)
		_, _ = io.WriteString(w, text)
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	return grid.Input{Data: io.NewSectionReader(bytes.NewReader(data.Bytes()), 0, int64(data.Len())), Known: func(string) bool { return false }}
}

const header = `<row r="3"><c t="s"><v>0</v></c><c t="s"><v>1</v></c></row>`

func read(t *testing.T, in grid.Input) string {
	var out []string
	f, err := Open(in)
	if err == nil {
		err = f.Scan(t.Context(), func() grid.Visitor {
			return func(line int64, cells []grid.Cell) error {
				out = append(out, fmt.Sprint(line, ":", cells[1].Value))
				if cells[1].Form == grid.Broken {
					out = append(out, "broken")
				}
				return nil
			}
		})
	}
	if err != nil {
		return err.Error()
	}
	return strings.Join(out, " ")
}

func TestACodeIsReadAsItIsShown(t *testing.T) {
	for _, c := range []struct {
		format string
		number value.Value
		want   string
	}{
		{`00\-00`, value.Int(102), "'01-02'"},
		{`00"-"00`, value.Real(1234), "'12-34'"},
		{`00-00`, value.Int(12345), "'123-45'"},
		{`000\ 00`, value.Int(0), "'00000'"},
		{`0\ 000`, value.Int(25000), "25000"},
		{`00-00`, value.Int(-102), "-102"},
		{`00-00`, value.Real(1.5), "1.5"},
		{`0000`, value.Int(102), "'0102'"},
		{`0000`, value.Int(1234), "1234"},
		{`\0000000000`, value.Int(712345678), "'0712345678'"},
		{`\0000`, value.Int(7), "'0007'"},
		{`\0000`, value.Int(12345), "'012345'"},
		{`"0"#########`, value.Int(7123), "'07123'"},
		{`"00"General`, value.Real(44), "'0044'"},
		{`\0###\ ###\-##0`, value.Int(712345678), "'0712 345-678'"},
		{`0000#`, value.Int(2134), "'02134'"},
		{`0#" "##" "##" "##" "##`, value.Int(612345678), "'0612345678'"},
		{`\0000`, value.Real(1.5), "1.5"},
		{`\0\.00`, value.Int(110), "110"},
	} {
		cell := styleOf(c.format).cell(c.number, false)
		if cell.Shown != "" {
			cell.Value = value.Text(cell.Shown)
		}
		if got := fmt.Sprint(cell.Value); got != c.want {
			t.Errorf("%v under %s is %s, want %s", c.number, c.format, got, c.want)
		}
	}
}

func TestAFormatWithTextOfItsOwnIsPassedOn(t *testing.T) {
	for format, hasText := range map[string]bool{
		`\1000`: true, `"0A"000`: true, `\(0##\)\ ###`: true, `"A-"000`: true, `0 "kg"`: true,
		`000`: false, `General`: false, `#,##0`: false, `0_)`: false, `# ##0`: false,
		`\0000000000`: false, `\0000`: false, `"0"#########`: false, `"00"General`: false, `\0###\ ###\-##0`: false,
	} {
		if cell := styleOf(format).cell(value.Int(7), false); (cell.Format == format) != hasText {
			t.Errorf("7 under %s has the format %q", format, cell.Format)
		}
	}
}

func TestCells(t *testing.T) {
	formats := []string{`dd/mm/yyyy`, `[$-409]m/d/yy h:mm AM/PM`, `[h]:mm`, `000`, `0.0 "days";[Red]0\d`, `General`, `h:mm`, `mmm\-yy`, `0.00E+00`}
	for cell, want := range map[string]string{
		`t="s"><v>2</v>`:                             "'rich\r'",
		`><v>1.1000000000000001</v>`:                 "1.1",
		`s="1"><v>45322</v>`:                         "'2024-01-31'",
		`s="10"><v>59</v>`:                           "'1900-02-28'",
		`s="1"><v>60</v>`:                            "'a date that can''t be: 60' broken",
		`s="1"><v>45322.5</v>`:                       "'2024-01-31 12:00:00'",
		`s="2"><v>45322.6041666667</v>`:              "'2024-01-31 14:30:00'",
		`s="3"><v>1.0625</v>`:                        "'25:30:00'",
		`s="4"><v>7</v>`:                             "'007'",
		`s="5"><v>7</v>`:                             "7",
		`s="6"><f>3+4</f><v>7</v>`:                   "7",
		`><f>3+4</f>`:                                "'a formula that was never worked out' broken",
		`t="e"><f>1/0</f><v>#DIV/0!</v>`:             "'#DIV/0!' broken",
		`s="7"><v>45322.6041666667</v>`:              "'2024-01-31 14:30:00'",
		`s="7"><v>0.6041666667</v>`:                  "'14:30:00'",
		`s="3"><v>400</v>`:                           "'9600:00:00'",
		`s="8"><v>45322</v>`:                         "'2024-01-31'",
		`s="9"><v>45322</v>`:                         "45322",
		`t="inlineStr"><v>1.0</v><is><t>1.</t></is>`: "'1.'",
		`t="inlineStr"><is><t>1.</t></is><v>1.0</v>`: "'1.'",
		`t="b"><v>1</v>`:                             "1",
		`t="inlineStr"><is><t>1</t></is>`:            "'1'",
	} {
		sheet := `<row><c t="str"><v>Title</v></c></row>` + header + `<row/><row r="9"><c r="B9" ` + cell + `</c></row>`
		if got := read(t, book(t, "", formats, sheet)); got != "9:"+want {
			t.Errorf("%s: got %s, want %s", cell, got, want)
		}
	}
	if got := read(t, book(t, `<workbookPr date1904="1"/>`, formats, header+`<row><c/><c s="1"><v>43860</v></c></row>`)); got != "4:'2024-01-31'" {
		t.Errorf("from 1904: %s", got)
	}
}

func TestSheets(t *testing.T) {
	notes, table := `<row><c t="s"><v>0</v></c></row>`, header+`<row><c><v>1</v></c><c><v>2</v></c></row>`
	for want, sheets := range map[string][]string{
		"4:2":                   {notes, "", table, notes},
		"5:2":                   {notes + `<row/>` + strings.Repeat(notes, 2), header + `<row/><row><c><v>1</v></c><c><v>2</v></c></row>`},
		"choose one with Sheet": {table, table},
		"empty":                 {""},
		"A4:A5":                 {table + `<mergeCells><mergeCell ref="A1:B2"/><mergeCell ref="A4:A5"/></mergeCells>`},
		"out of order":          {table + `<row r="2"/>`},
		"lacks":                 {header + `<row><c t="s"><v>9</v></c></row>`},
		"can't be":              {table + `<row>`},
	} {
		if got := read(t, book(t, "", nil, sheets...)); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAStrictWorkbookKeepsItsLabel(t *testing.T) {
	f, err := Open(book(t, "", nil, header))
	if err != nil || f.Origin.Export != "e1" {
		t.Fatalf("got %+v, %v", f, err)
	}
}

func TestExcelizeReadsTheRowsThatAreWritten(t *testing.T) {
	var data bytes.Buffer
	table := grid.Table{Name: "a/b", Names: []string{"text", "x", "day", "ok"}, Count: 1}
	for _, kind := range []value.Kind{value.KindText, value.KindReal, value.KindTimestamp, value.KindBoolean} {
		table.Types = append(table.Types, value.Type{Kind: kind})
	}
	const text = " <a>&\x1b_x0041_\r\n"
	table.Rows = func(visit func([]value.Value) error) error {
		return visit([]value.Value{value.Text(text), value.Real(0.30000000000000004), value.Text("2024-01-31 14:30:00"), value.Int(1)})
	}
	if _, err := Write(&data, table); err != nil {
		t.Fatal(err)
	}
	file := must.Get(excelize.OpenReader(&data))
	defer file.Close()
	want := [][]string{table.Names, {text, "0.3", "2024-01-31 14:30:00", "TRUE"}}
	if got := must.Get(file.GetRows("a_b")); !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if exact := must.Get(file.GetCellValue("a_b", "B2", excelize.Options{RawCellValue: true})); exact != "0.30000000000000004" {
		t.Errorf("got %s", exact)
	}
}

func TestWorkbooksThatWouldTakeGigabytesAreRefused(t *testing.T) {
	for want, in := range map[string]grid.Input{
		"500000 elements":    book(t, strings.Repeat("<a/>", maxElements), nil, header),
		"3000000 attributes": book(t, "<a"+strings.Repeat(` b=""`, maxAttributes+1)+"/>", nil, header),
		"number format":      book(t, "", []string{strings.Repeat("0", 2000)}, header),
		"5000 sheets":        book(t, "", nil, make([]string, maxSheets+1)...),
		"256 MB":             book(t, "", nil, header+strings.Repeat(" ", maxUnpacked)),
	} {
		if _, err := Open(in); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is not in: %v", want, err)
		}
	}
}
