package files

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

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
}

// refuseRespelledNew refuses a new cell that is what the file has made of an old one, unless its column has both.
func (im *importer) refuseRespelledNew(_ context.Context, d *draft) error {
	if len(d.overlay.spellings) == 0 || d.Added+d.Changed == 0 {
		return nil
	}
	lines := map[word]int64{}
	err := d.eachCell(d.given(), func(column int, line int64, was *value.Value, is value.Value) {
		w := word{column, string(is.Bytes())}
		if _, isSpelling := d.overlay.spellings[w]; isSpelling && lines[w] == 0 && (was == nil || !d.Shows(*was, is, column)) {
			lines[w] = line
		}
	})
	if err != nil {
		return err
	}
	byPlace := func(a, b word) int { return cmp.Or(cmp.Compare(lines[a], lines[b]), cmp.Compare(a.column, b.column)) }
	for _, w := range slices.SortedFunc(maps.Keys(lines), byPlace) {
		isKnown, err := holds(table.Table{Layout: d.layout, Rows: d.base}, []int{w.column}, value.Text(w.text).Equal)
		if err != nil {
			return err
		}
		if !isKnown {
			was := grid.Show(d.overlay.spellings[w].Bytes())
			return setting.Errorf("%s %d, column %s has a new %s, which is how a program saved %s in other rows: make the cell text and type %s again, "+
				"or enter that row with SQL. If all those cells are meant as they stand, add %v",
				d.Unit, lines[w], d.layout.Columns[w.column].Name, grid.Show([]byte(w.text)), was, was, setting.Verbatim)
		}
	}
	return nil
}
