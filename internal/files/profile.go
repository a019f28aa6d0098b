package files

import (
	"bytes"
	"strings"
	"time"
	"unicode"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/spelling"
)

// What a cell may be evidence of.
const (
	pointMark = iota
	commaMark
	eitherPoint // 1.234
	eitherComma // 1,234
	grouped     // 1.234,5 or 1,234,567, which shows that the column divides thousands
	dayFirst
	monthFirst
	earlyDay // a spreadsheet's own date, whose day could be another month
	lateDay  // one whose day could not
	notNumber
	formatted // a number that is shown with text of its format, which is the witness's text
	evidenceKinds
)

// A witness is the first cell that showed something. Its line is zero if none did.
type witness struct {
	line   int64
	column string
	text   string // for a message
	null   bool   // it is a common way to write no value
}

func (w witness) found() bool { return w.line > 0 }

func earlier(a, b witness) witness {
	if !a.found() || b.found() && b.line < a.line {
		return b
	}
	return a
}

// A profile sums up the values in one column of a file.
type profile struct {
	filled, numbers int64
	lookalikes      int64          // texts that only look like numbers or dates
	kinds           uint16         // a bit for the value.Kind of each cell that is no number
	some, lacking   spelling.Shape // what some cell has, and what some cell has not
	evidence        [evidenceKinds]witness
	dotted          dotted
	dateMarks       dateMarks
}

func (p *profile) join(q *profile) {
	p.filled += q.filled
	p.numbers += q.numbers
	p.lookalikes += q.lookalikes
	p.kinds |= q.kinds
	p.some |= q.some
	p.lacking |= q.lacking
	p.dotted.join(&q.dotted)
	p.dateMarks.join(&q.dateMarks)
	for i, w := range q.evidence {
		p.evidence[i] = earlier(p.evidence[i], w)
	}
}

// all reports whether every value has all of a shape.
func (p *profile) all(shape spelling.Shape) bool { return p.filled > 0 && p.lacking&shape == 0 }

func (p *profile) only(kinds ...value.Kind) bool {
	rest := p.kinds
	for _, kind := range kinds {
		rest &^= 1 << kind
	}
	return rest == 0 && p.numbers == 0 && p.filled > 0
}

func (p *profile) witness(of int, line int64, cell *grid.Cell) {
	if !p.evidence[of].found() {
		text := cell.AppendText(nil)
		p.evidence[of] = witness{line: line, text: grid.Show(text), null: grid.LooksNull(text)}
	}
}

// add counts a cell that has a value, which can be read in the ways that shape says.
func (p *profile) add(line int64, cell *grid.Cell, shape spelling.Shape, kind value.Kind) {
	p.filled++
	p.some |= shape
	p.lacking |= ^shape
	if shape&spelling.Numbers != 0 && shape&spelling.Code == 0 {
		p.numbers++
	} else {
		p.kinds |= 1 << kind
		p.witness(notNumber, line, cell)
	}
	if cell.Format != "" && !p.evidence[formatted].found() && !strings.ContainsFunc(cell.Format, isCurrency) {
		p.evidence[formatted] = witness{line: line, text: cell.Format}
	}
	if date := cell.Bytes(); isDated(kind) && len(date) >= len(time.DateOnly) {
		month, day := string(date[5:7]), string(date[8:10])
		if day > "12" {
			p.witness(lateDay, line, cell)
		} else if day != month {
			p.witness(earlyDay, line, cell)
		}
	}
	if shape&(spelling.Marked|spelling.Dates) != 0 && shape&spelling.ShortYear == 0 {
		p.addSpelling(line, cell, shape)
	}
}

func isCurrency(r rune) bool { return unicode.Is(unicode.Sc, r) }

// addSpelling notes what a number says of the decimal mark, or a date of the order.
func (p *profile) addSpelling(line int64, cell *grid.Cell, shape spelling.Shape) {
	if shape&spelling.Numbers != 0 && bytes.IndexAny(cell.Bytes(), ".,") != bytes.LastIndexAny(cell.Bytes(), ".,") {
		p.witness(grouped, line, cell)
	}
	switch ways := shape & (spelling.Numbers | spelling.ByDay | spelling.ByMonth); {
	case ways == spelling.UnderPoint:
		p.witness(pointMark, line, cell)
	case ways == spelling.UnderComma:
		p.witness(commaMark, line, cell)
	case ways == spelling.Numbers && bytes.IndexByte(cell.Bytes(), ',') >= 0:
		p.witness(eitherComma, line, cell)
	case ways == spelling.Numbers:
		p.witness(eitherPoint, line, cell)
	case ways == spelling.ByDay:
		p.witness(dayFirst, line, cell)
		p.dateMarks.add(line, cell.Bytes(), true)
	case ways == spelling.ByMonth:
		p.witness(monthFirst, line, cell)
		p.dateMarks.add(line, cell.Bytes(), true)
	case shape&spelling.Ordered != 0:
		p.dateMarks.add(line, cell.Bytes(), false)
	}
}

// typedShape returns the shape and kind of a cell in a format that knows its type.
func typedShape(cell *grid.Cell) (spelling.Shape, value.Kind) {
	const fraction = spelling.PointFraction | spelling.CommaFraction
	switch {
	case cell.Form == grid.Number:
		shape := spelling.Classify(bytes.Replace(bytes.ToLower(cell.Bytes()), []byte("e"), []byte("e+"), 1))
		if shape == 0 {
			shape = spelling.Classify(cell.Bytes())
		}
		if shape&spelling.PointFraction != 0 {
			shape |= fraction
		}
		return shape&(spelling.Long|spelling.Code|fraction) | spelling.Numbers, value.KindText
	case cell.Form == grid.Boolean:
		return 0, value.KindBoolean
	case cell.Form == grid.Date:
		return spelling.Dates, value.KindDate
	case cell.Form == grid.Timestamp:
		return spelling.Dates | spelling.Clock, value.KindTimestamp
	case cell.Form == grid.JSON:
		return 0, value.KindJSON
	case cell.Class() == value.ClassBlob:
		return 0, value.KindBlob
	case cell.Class() == value.ClassReal:
		return spelling.Numbers | fraction, value.KindReal
	case cell.Class() == value.ClassInt && (cell.Int() > 1<<53 || cell.Int() < -1<<53):
		return spelling.Numbers | spelling.Long, value.KindInteger
	case cell.Class() == value.ClassInt:
		return spelling.Numbers, value.KindInteger
	default:
		return 0, value.KindText
	}
}

func (p *profile) numeric() bool {
	return p.numbers == p.filled && (p.all(spelling.UnderPoint) || p.all(spelling.UnderComma))
}

func (p *profile) dated() bool {
	return p.some&spelling.Code == 0 && (p.all(spelling.ByDay) || p.all(spelling.ByMonth) || p.all(spelling.ByYear))
}

// guess returns the narrowest type that holds every value unchanged.
func (p *profile) guess(c *conventions) value.Kind {
	under, fraction := spelling.UnderPoint, spelling.PointFraction
	if c.mark == spelling.Comma {
		under, fraction = spelling.UnderComma, spelling.CommaFraction
	}
	by := map[spelling.Order]spelling.Shape{"": spelling.ByDay, spelling.DayFirst: spelling.ByDay, spelling.MonthFirst: spelling.ByMonth, spelling.YearFirst: spelling.ByYear}
	switch numeric, dated := p.numeric() && p.all(under), p.dated() && p.all(by[c.order]); {
	case numeric && p.some&fraction == 0:
		return value.KindInteger
	case numeric && p.some&spelling.Long == 0:
		return value.KindReal
	case dated && p.some&spelling.Clock == 0:
		return value.KindDate
	case dated && (p.all(spelling.Clock) || p.only(value.KindDate, value.KindTimestamp)):
		return value.KindTimestamp
	}
	for _, kind := range []value.Kind{value.KindBoolean, value.KindJSON, value.KindBlob} {
		if p.only(kind) {
			return kind
		}
	}
	return value.KindText
}
