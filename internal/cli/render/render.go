// Package render prints the results of queries as a table, as CSV or as JSON.
package render

import (
	"bufio"
	"fmt"
	"io"

	"tabletrail"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/csv"
	"tabletrail/internal/files/setting"
)

// A Format is one of "table", "csv" and "json".
type Format string

// The formats.
const (
	Table Format = "table"
	CSV   Format = "csv"
	JSON  Format = "json"
)

// ParseFormat checks a format's name.
func ParseFormat(name string) (Format, error) {
	if f := Format(name); f == Table || f == CSV || f == JSON {
		return f, nil
	}
	return "", fmt.Errorf("unknown format %q: use table, csv or json", name)
}

// Rows is a result, as a session gives it.
type Rows interface {
	Columns() []tabletrail.Column
	Next() bool
	Values() []tabletrail.Value
	Err() error
}

// SpellOut writes escapes for control characters, but for those to keep, and for bytes that are not UTF-8.
func SpellOut(text, keep string) string { return value.SpellOut(text, keep) }

func columnNames(rows Rows) (names []string) {
	for _, c := range rows.Columns() {
		names = append(names, c.Name)
	}
	return names
}

// A Printer prints results one after another. In JSON they all go into one array, which End closes.
type Printer struct {
	// Verbatim leaves text in CSV as it is, even if a spreadsheet would run it as a formula.
	Verbatim bool

	// guarded counts the texts that got an apostrophe against that.
	guarded  int64
	format   Format
	out      *bufio.Writer
	terminal bool
	objects  int
}

// New returns a printer. Only CSV that is not for a terminal has stored control characters as they are.
func New(out io.Writer, format Format, terminal bool) *Printer {
	return &Printer{format: format, out: bufio.NewWriterSize(out, 32<<10), terminal: terminal}
}

// Print prints one result. If it fails before its first row, nothing is printed.
func (p *Printer) Print(rows Rows) (err error) {
	more := rows.Next()
	switch {
	case rows.Err() != nil:
	case p.format == CSV:
		err = p.csv(rows, more)
	case p.format == JSON:
		err = p.json(rows, more)
	default:
		err = p.table(rows, more)
	}
	if err == nil {
		err = p.out.Flush()
	}
	if err == nil {
		err = rows.Err()
	}
	return err
}

// End follows the last result.
func (p *Printer) End() error {
	if p.format == JSON {
		closer := "\n]\n"
		if p.objects == 0 {
			closer = "[]\n"
		}
		if _, err := p.out.WriteString(closer); err != nil {
			return err
		}
	}
	p.objects = 0
	return p.out.Flush()
}

// Notes tells the person what was done to the text that was printed. spell words the setting that would prevent it.
func (p *Printer) Notes(spell func(tabletrail.Setting) string) []string {
	if p.guarded == 0 {
		return nil
	}
	speller := setting.Speller(func(s setting.Setting) string { return spell(tabletrail.Setting(s)) })
	return []string{speller.Text(csv.GuardNote(p.guarded))}
}

func (p *Printer) csv(rows Rows, more bool) error {
	write := func(row []value.Value) error {
		line, guarded := csv.AppendRow(p.out.AvailableBuffer(), ',', row, p.Verbatim)
		p.guarded += guarded
		if p.terminal {
			line = []byte(value.SpellOut(string(line), "\n\t"))
		}
		_, err := p.out.Write(line)
		return err
	}
	err := write(csv.Header(columnNames(rows)))
	var row []value.Value
	for ; more && err == nil; more = rows.Next() {
		row = row[:0]
		for _, v := range rows.Values() {
			row = append(row, value.Value(v))
		}
		err = write(row)
	}
	return err
}
