package split

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A row waits whole, so it may hold the values of several people who passed it on by a stick.

// addCoauthors finds who wrote each cell of the rows that several people edited.
// It leaves out those that a merge has judged, where the last to write a cell may have been overruled.
func (a *authors) addCoauthors(ctx context.Context) (err error) {
	maps.DeleteFunc(a.crewed, func(key string, _ map[table.ID][]string) bool { return a.judged[key] })
	for i := 0; i < len(a.work) && err == nil; i++ {
		if len(a.work[i].Parents) == 1 {
			err = a.addWriter(ctx, a.work[i])
		}
	}
	return err
}

func (a *authors) addWriter(ctx context.Context, c *history.Commit) error {
	own, err := a.graph.OwnDelta(ctx, c)
	if err != nil {
		return err
	}
	for _, t := range own.Tables {
		if t.To == nil || !a.isAbout(t.To.Name, t.To) || t.To.KeySpace() != a.layout.KeySpace() {
			continue
		}
		for change, err := range t.Rows {
			if err == nil {
				err = a.addCells(c.Author, t.To, change)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *authors) addCells(author string, l *table.Layout, change tree.Change) error {
	writers, isCrewed := a.crewed[string(change.Key)]
	if !isCrewed {
		return nil
	}
	if writers == nil || !table.SameID(change.Old, change.New) {
		writers = map[table.ID][]string{}
		a.crewed[string(change.Key)] = writers
	}
	written, err := columnsWritten(l, change)
	for _, c := range written {
		if c.Type.Kind != value.KindCounter {
			writers[c.ID] = nil
		}
		writers[c.ID] = append(writers[c.ID], author)
	}
	return err
}

// beside returns who else than a row's author wrote the cells that a change to it leaves waiting.
func (a *authors) beside(row Row, change tree.Change) (others []string, err error) {
	writers := a.crewed[string(change.Key)]
	if writers == nil {
		return nil, nil
	}
	written, err := columnsWritten(a.layout, change)
	for _, c := range written {
		others = append(others, writers[c.ID]...)
	}
	slices.Sort(others)
	return slices.DeleteFunc(slices.Compact(others), func(other string) bool { return other == row.Author }), err
}

// columnsWritten returns the columns to which a change gives other values. A deletion has none.
func columnsWritten(l *table.Layout, change tree.Change) (written []table.Column, err error) {
	was, errWas := rowops.Decode(l, change.Key, change.Old)
	now, errNow := rowops.Decode(l, change.Key, change.New)
	for i, v := range now {
		if was == nil || !was[i].Equal(v) {
			written = append(written, l.Columns[i])
		}
	}
	return written, cmp.Or(errWas, errNow)
}
