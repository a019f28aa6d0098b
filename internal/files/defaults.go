package files

import (
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/query/lite"
)

// defaults give values to the columns that a file leaves out. They are safe for concurrent use.
type defaults struct {
	of     []func() (value.Value, error) // by position; nil where none is needed
	absent []int                         // the columns outside the key that the file lacks, and that have a default
}

func newDefaults(s *sheet) (d defaults, err error) {
	l := s.layout
	d.of = make([]func() (value.Value, error), len(l.Columns))
	for i := range l.Columns {
		c, err := s.work.ColumnFor(l, i)
		if err != nil {
			return d, err
		}
		if c.Default == "" || !l.InKey(i) && slices.Contains(s.places, i) {
			continue
		}
		if !l.InKey(i) {
			d.absent = append(d.absent, i)
		}
		if d.of[i], err = lite.Default(c); err != nil {
			return d, err
		}
	}
	return d, nil
}

func (d defaults) fill(row []value.Value) (err error) {
	for _, i := range d.absent {
		if row[i], err = d.of[i](); err != nil {
			return err
		}
	}
	return nil
}

// refuseOmitted refuses a new row that leaves out a member which other objects have, if its column has a default. R leaves
// out a member that has no value, while a script may do so to get the default.
func (im *importer) refuseOmitted(_ context.Context, d *draft) error {
	columns := slices.DeleteFunc(d.given(), func(i int) bool {
		c := d.layout.Columns[i]
		return d.layout.InKey(i) || c.Default == "" || strings.EqualFold(c.Default, "NULL")
	})
	if d.format != JSONL || im.Verbatim || im.feed != nil || d.Added == 0 || len(columns) == 0 {
		return nil
	}
	for p, err := range d.pairs(d.base, false) {
		if err != nil {
			return err
		}
		at := slices.IndexFunc(columns, func(i int) bool { return p.marks.has(i, omitted) })
		if at >= 0 && p.old == nil && p.from == nil {
			c := d.layout.Columns[columns[at]]
			return setting.Errorf("%s %d leaves out %s, which may mean no value, or its default %s: write the member, or take it for no value with %v",
				d.Unit, p.line, c.Name, c.Default, setting.Verbatim)
		}
	}
	return nil
}

// invented reports whether the database makes up column i of the key where it is left out.
func invented(l *table.Layout, i int) bool {
	return l.InKey(i) && (i == l.MadeUpKey() || l.Columns[i].Default != "" && len(l.Columns[i].Fill) == 0)
}
