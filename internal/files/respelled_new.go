package files

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/respell"
	"tabletrail/internal/files/setting"
)

// A program that saves every 007 as 7 does so in new cells too, which have no exported value to be compared with.

// noteSpelling remembers what the file has made of a text. To lose spaces or a word for no value makes no other code.
func (o *overlay) noteSpelling(column int, was, is value.Value) {
	isText := o.layout.Columns[column].Type.Kind == value.KindText && !isEmpty(was) && !isEmpty(is)
	isSpaced := slices.EqualFunc(bytes.Fields(was.Bytes()), bytes.Fields(is.Bytes()), bytes.Equal)
	if isText && !isSpaced && !respell.IsWordForMissing(was) && len(o.spellings) < mostCompared {
		o.spellings[word{column, string(is.Bytes())}] = was.Clone()
	}
	if isText && wholeNumber.Match(is.Bytes()) && bytes.Equal(bytes.TrimLeft(was.Bytes(), "0"), is.Bytes()) {
		o.widths[column] = max(o.widths[column], len(was.Bytes()))
	}
}

var wholeNumber = regexp.MustCompile(`^[1-9]\d*$`)

// spelledFrom returns the text that a program may have made a word of, going by what it did to others in that column.
func (o *overlay) spelledFrom(w word) (was []byte, found bool) {
	if old, isSpelling := o.spellings[w]; isSpelling {
		return old.Bytes(), true
	}
	if zeros := o.widths[w.column] - len(w.text); zeros > 0 && wholeNumber.MatchString(w.text) {
		return []byte(strings.Repeat("0", zeros) + w.text), true
	}
	return nil, false
}

// refuseRespelledNew refuses a new cell that is what the file has made of an old one, unless its column has both.
func (im *importer) refuseRespelledNew(_ context.Context, d *draft) error {
	if len(d.overlay.spellings) == 0 || im.Verbatim || d.Added+d.Changed == 0 {
		return nil
	}
	lines := map[word]int64{}
	err := d.eachCell(d.given(), func(column int, line int64, was *value.Value, is value.Value) {
		w := word{column, string(is.Bytes())}
		if _, isSpelling := d.overlay.spelledFrom(w); isSpelling && lines[w] == 0 && (was == nil || !was.Equal(is) && !d.isRespelled(*was, is, column, true)) {
			lines[w] = line
		}
	})
	if err != nil {
		return err
	}
	byPlace := func(a, b word) int { return cmp.Or(cmp.Compare(lines[a], lines[b]), cmp.Compare(a.column, b.column)) }
	for _, w := range slices.SortedFunc(maps.Keys(lines), byPlace) {
		isKnown, err := holds(table.Table{Layout: d.layout, Rows: d.base}, []int{w.column}, d.overlay.vouchesFor(w))
		if err != nil {
			return err
		}
		if !isKnown {
			text, _ := d.overlay.spelledFrom(w)
			was := grid.Show(text)
			return setting.Errorf("%s %d, column %s has a new %s, which may stand for %s, going by how a program saved other rows: make the cell text and type %s again, "+
				"or enter that row with SQL. If all those cells are meant as they stand, add %v",
				d.Unit, lines[w], d.layout.Columns[w.column].Name, grid.Show([]byte(w.text)), was, was, setting.Verbatim)
		}
	}
	return nil
}

// vouchesFor returns a test for an old value that shows a word to be meant as it stands. Any short number without zeros
// shows that a column's codes are not all padded.
func (o *overlay) vouchesFor(w word) func(value.Value) bool {
	if _, isSpelling := o.spellings[w]; isSpelling {
		return value.Text(w.text).Equal
	}
	return func(v value.Value) bool { return len(v.Bytes()) < o.widths[w.column] && wholeNumber.Match(v.Bytes()) }
}
