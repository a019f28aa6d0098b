package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
)

// A page is standard output for a report that may be long. Its first error stays, and Flush returns it.
type page struct{ *bufio.Writer }

func (a *app) page() page { return page{bufio.NewWriterSize(a.stdout, 32<<10)} }

// line prints one line, whatever line ends or control characters its arguments hold.
func (p page) line(format string, args ...any) {
	p.endLine(fmt.Appendf(p.AvailableBuffer(), format, args...))
}

// endLine is line for text that is ready, which may be in the page's available buffer.
func (p page) endLine(text []byte) {
	if slices.ContainsFunc(text, func(b byte) bool { return b < ' ' || b > '~' }) {
		text = []byte(oneLine(string(text)))
	}
	_, _ = p.Write(append(text, '\n'))
}

func (p page) raw(text string) { _, _ = p.WriteString(text) }

// err returns the first error so far, so that a long report can stop.
func (p page) err() error {
	_, err := p.Write(nil)
	return err
}

// json prints a value of a type that always has a JSON form.
func (p page) json(v any) { p.raw(toJSON(v)) }

// open prints a struct as a JSON object, but leaves it open at a further field.
func (p page) open(v any, field string) {
	p.raw(strings.TrimSuffix(toJSON(v), "}") + `,"` + field + `":`)
}

// comma separates item i of a JSON list from the one before.
func (p page) comma(i int) {
	if i > 0 {
		p.raw(",")
	}
}

func toJSON(v any) string {
	var text strings.Builder
	out := json.NewEncoder(&text)
	out.SetEscapeHTML(false)
	if err := out.Encode(v); err != nil {
		panic(err)
	}
	return strings.TrimSuffix(text.String(), "\n")
}

// plural writes a count of something whose plural ends in s.
func plural[N int | int64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// columns prints lines whose cells stand under each other.
func (p page) columns(lines [][]string) {
	out := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	for _, cells := range lines {
		for i, cell := range cells {
			cells[i] = oneLine(cell)
		}
		fmt.Fprintln(out, strings.Join(cells, "\t"))
	}
	_ = out.Flush() // the page keeps the error
}
