package csv

import (
	"bytes"
	"fmt"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// A dialect is how one file's fields are written. A line ends with LF, CRLF or CR.
type dialect struct {
	separator  byte
	padded     bool        // spaces follow each separator
	allQuoted  bool        // so quotes say nothing of a field's type
	quotedNull bool        // the writer quotes even a field without a value, so "" is no empty text
	quotes     grid.Quotes // empty while nothing has settled it; they then enclose fields, unless that may swallow rows
	verbatim   bool
}

// maxFields leaves room for the empty columns that a spreadsheet may save to the right of a table.
const maxFields = 10 * table.MaxColumns

var errOpenQuote = setting.Errorf("a quote opens here and never closes; if quotes are part of the text, add %v", setting.Quotes.To("none"))

// A parser reads the records of a block, which it changes as it takes quotes out.
type parser struct {
	dialect
	data  []byte
	at    int
	line  int64 // at p.at
	cells []grid.Cell
}

func (p *parser) more() bool { return p.at < len(p.data) }

// next reads one record into p.cells, and returns the line on which it began.
func (p *parser) next() (line int64, err error) {
	line = p.line
	p.cells = p.cells[:0]
	data, at := p.data, p.at
	separator, quoting := p.separator, p.quotes != grid.NoQuotes
	for {
		var cell grid.Cell
		if at < len(data) && data[at] == '"' && quoting {
			if cell, at, err = p.quoted(at); err != nil {
				return line, fmt.Errorf("line %d, field %d: %w", p.line, len(p.cells)+1, err)
			}
		} else {
			start := at
			if at = fieldEnd(data, at, separator); at > start {
				cell.Value = value.TextBytes(p.unguard(data[start:at:at]))
			}
		}
		p.cells = append(p.cells, cell)
		if at == len(data) || data[at] != separator {
			break
		}
		if len(p.cells) == maxFields {
			return line, fmt.Errorf("line %d has more than %d fields", line, maxFields)
		}
		for at++; p.padded && at < len(data) && data[at] == ' '; {
			at++
		}
	}
	p.endLine(at)
	return line, nil
}

// fieldEnd returns where a field without quotes ends.
func fieldEnd(data []byte, at int, separator byte) int {
	for at < len(data) && data[at] != separator && data[at] != '\n' && data[at] != '\r' {
		at++
	}
	return at
}

func (p *parser) endLine(at int) {
	if at+1 < len(p.data) && p.data[at] == '\r' && p.data[at+1] == '\n' {
		at++
	}
	p.at = at + 1
	p.line++
}

// quoted reads the field whose opening quote is at data[at], and returns where it ends.
func (p *parser) quoted(at int) (cell grid.Cell, end int, err error) {
	closing := closingQuote(p.data, at)
	if closing < 0 {
		return cell, 0, errOpenQuote
	}
	text := p.data[at+1 : closing : closing]
	for end = closing + 1; end < len(p.data) && p.data[end] == ' '; {
		end++
	}
	if end < len(p.data) && p.data[end] != p.separator && p.data[end] != '\n' && p.data[end] != '\r' {
		return cell, 0, setting.Errorf("more follows the closing quote of %s: a quote inside a field is written twice; "+
			"if quotes are part of the text, add %v", grid.Show(text), setting.Quotes.To("none"))
	}
	p.line += countLines(text)
	if first := bytes.IndexByte(text, '"'); first >= 0 {
		kept := text[:first]
		for i := first; i < len(text); i++ {
			kept = append(kept, text[i])
			if text[i] == '"' {
				i++
			}
		}
		text = kept
	}
	if len(text) > 0 || !p.quotedNull {
		cell.Value = value.TextBytes(p.unguard(text))
	}
	if !p.allQuoted {
		cell.Form = grid.Quoted
	}
	return cell, end, nil
}

func (d dialect) unguard(text []byte) []byte {
	if d.verbatim || bytes.IndexByte(text, '\'') < 0 {
		return text
	}
	return withoutGuards(text)
}

// closingQuote returns the place of the quote that closes the one at data[at], or -1.
func closingQuote(data []byte, at int) int {
	for {
		n := bytes.IndexByte(data[at+1:], '"')
		if n < 0 {
			return -1
		}
		if at += 1 + n; at+1 == len(data) || data[at+1] != '"' {
			return at
		}
		at++
	}
}

func countLines(data []byte) int64 {
	n := bytes.Count(data, []byte("\n"))
	if returns := bytes.Count(data, []byte("\r")); returns > 0 {
		n += returns - bytes.Count(data, []byte("\r\n"))
	}
	return int64(n)
}

// wholeRecords returns the length of the whole records at the start of data, which more data follows.
// It visits only the quotes, so it runs far ahead of the parsers.
func (d dialect) wholeRecords(data []byte) int {
	data = bytes.TrimSuffix(data, []byte("\r")) // it may be half of a CRLF
	whole := 0
	for at := 0; ; {
		quote := len(data)
		if n := bytes.IndexByte(data[at:], '"'); n >= 0 && d.quotes != grid.NoQuotes {
			quote = at + n
		}
		for end := quote; end > at; end-- {
			if data[end-1] == '\n' || data[end-1] == '\r' {
				whole = end
				break
			}
		}
		if quote == len(data) {
			return whole
		}
		if d.startsField(data[:quote]) {
			if quote = closingQuote(data, quote); quote < 0 {
				return whole
			}
		}
		at = quote + 1
	}
}

// startsField reports whether a field starts just after the given bytes.
func (d dialect) startsField(before []byte) bool {
	if len(before) == 0 || before[len(before)-1] == '\n' || before[len(before)-1] == '\r' {
		return true
	}
	if d.padded {
		before = bytes.TrimRight(before, " ")
	}
	return len(before) > 0 && before[len(before)-1] == d.separator
}
