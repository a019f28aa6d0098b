package xlsx

// The fixed parts of a workbook, as ECMA-376 lays them down.
const (
	schemas      = "http://schemas.openxmlformats.org/"
	mainSchema   = schemas + "spreadsheetml/2006/main"
	officeSchema = schemas + "officeDocument/2006/"
	linkType     = officeSchema + "relationships"
	contentType  = "application/vnd.openxmlformats-officedocument."
	linksStart   = `<Relationships xmlns="` + schemas + `package/2006/relationships">`

	typesPart = `<Types xmlns="` + schemas + `package/2006/content-types">` +
		`<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
		`<Default Extension="xml" ContentType="application/xml"/>` +
		`<Override PartName="/xl/workbook.xml" ContentType="` + contentType + `spreadsheetml.sheet.main+xml"/>` +
		`<Override PartName="/xl/worksheets/sheet1.xml" ContentType="` + contentType + `spreadsheetml.worksheet+xml"/>` +
		`<Override PartName="/xl/styles.xml" ContentType="` + contentType + `spreadsheetml.styles+xml"/>` +
		`<Override PartName="/docProps/custom.xml" ContentType="` + contentType + `custom-properties+xml"/></Types>`

	rootLinksPart = linksStart +
		`<Relationship Id="rId1" Type="` + linkType + `/officeDocument" Target="xl/workbook.xml"/>` +
		`<Relationship Id="rId2" Type="` + linkType + `/custom-properties" Target="docProps/custom.xml"/></Relationships>`

	bookLinksPart = linksStart +
		`<Relationship Id="rId1" Type="` + linkType + `/worksheet" Target="worksheets/sheet1.xml"/>` +
		`<Relationship Id="rId2" Type="` + linkType + `/styles" Target="styles.xml"/></Relationships>`

	bookPart = `<workbook xmlns="` + mainSchema + `" xmlns:r="` + linkType + `"><bookViews><workbookView/></bookViews>` +
		`<sheets><sheet name="%s" sheetId="1" r:id="rId1"/></sheets></workbook>`

	propertiesPart  = `<Properties xmlns="` + officeSchema + `custom-properties" xmlns:vt="` + officeSchema + `docPropsVTypes">%s</Properties>`
	propertyElement = `<property fmtid="{D5CDD505-2E9C-101B-9397-08002B2CF9AE}" pid="%d" name="%s"><vt:lpwstr>%s</vt:lpwstr></property>`

	plainCell  = `fillId="0" borderId="0" xfId="0" applyNumberFormat="1"`
	stylesPart = `<styleSheet xmlns="` + mainSchema + `">` +
		`<numFmts count="2"><numFmt numFmtId="164" formatCode="yyyy\-mm\-dd"/><numFmt numFmtId="165" formatCode="yyyy\-mm\-dd\ hh:mm:ss"/></numFmts>` +
		`<fonts count="2"><font><sz val="11"/><name val="Calibri"/></font><font><b/><sz val="11"/><name val="Calibri"/></font></fonts>` +
		`<fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>` +
		`<borders count="1"><border><left/><right/><top/><bottom/><diagonal/></border></borders>` +
		`<cellStyleXfs count="1"><xf numFmtId="0" fontId="0" fillId="0" borderId="0"/></cellStyleXfs><cellXfs count="6">` +
		`<xf numFmtId="0" fontId="0" ` + plainCell + `/><xf numFmtId="49" fontId="0" ` + plainCell + `/>` +
		`<xf numFmtId="1" fontId="0" ` + plainCell + `/><xf numFmtId="164" fontId="0" ` + plainCell + `/>` +
		`<xf numFmtId="165" fontId="0" ` + plainCell + `/><xf numFmtId="49" fontId="1" applyFont="1" ` + plainCell + `/></cellXfs>` +
		`<cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles></styleSheet>`

	// The header stays in view.
	sheetStart = `<worksheet xmlns="` + mainSchema + `"><dimension ref="A1:%s%d"/><sheetViews><sheetView workbookViewId="0">` +
		`<pane ySplit="1" topLeftCell="A2" activePane="bottomLeft" state="frozen"/></sheetView></sheetViews><cols>`
)
