package files

import (
	"cmp"
	"context"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/storage/tree"
)

// History is searched by key, so it has nothing of a row from before it was renumbered. A cell of such a row counts as
// somebody else's if they have written that value in its column, under any key.

// A cellValue is a value in some row of a column.
type cellValue struct {
	column int
	text   string
}

// searchMoved notes those that the draft would overwrite or delete.
func (o *overwriting) searchMoved(ctx context.Context, head *origin.Record) error {
	atRisk, err := o.describeMovedCells()
	if err != nil || len(atRisk) == 0 {
		return err
	}
	past, err := lineage.Of(o.im.work.Repo.Graph, o.im.work.Head, head.Table)
	if err != nil {
		return err
	}
	sources := table.MatchColumns(past.Layout, o.layout)
	for v, err := range past.Edits(ctx, nil, func(c *history.Commit, _ tree.Change) bool { return c.Author != o.im.who.Author }) {
		if err != nil {
			return err
		}
		s := step{when: origin.Credit(v.Commit), isOthers: true}
		for _, written := range o.cellsOnlyIn(o.present(v.New, sources), o.present(v.Old, sources)) {
			if what := atRisk[written]; what != "" && err == nil {
				err = o.note(s, false, what)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// describeMovedCells describes what the draft does to the cells of rows that have had other keys.
func (o *overwriting) describeMovedCells() (map[cellValue]string, error) {
	cells := map[cellValue]string{}
	for change, err := range tree.Diff(o.current, o.rows) {
		if err == nil && (change.Old == nil || table.IDOf(change.Key, change.Old).First == string(change.Key)) {
			continue
		}
		now, row, _, decodeErr := decodeChange(o.layout, change, o.rows)
		if err := cmp.Or(err, decodeErr); err != nil {
			return nil, err
		}
		for _, lost := range o.cellsOnlyIn(now, row) {
			cells[lost] = fmt.Sprintf("loses %s in %s, which may have been written under another key", o.layout.Columns[lost.column].Name, origin.Describe(o.layout, now))
		}
	}
	return cells, nil
}

// cellsOnlyIn returns the cells, outside the key, that one version of a row has and another lacks. Either may be nil.
func (o *overwriting) cellsOnlyIn(row, other []value.Value) (cells []cellValue) {
	for i, v := range row {
		if !o.layout.InKey(i) && (other == nil && !v.IsNull() || other != nil && !v.Equal(other[i])) {
			cells = append(cells, cellValue{i, v.String()})
		}
	}
	return cells
}
