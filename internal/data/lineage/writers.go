package lineage

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A Part is some cells of a row, by column. With nil Cells it is the absence of that row.
type Part struct {
	Key   []byte
	Cells map[int]value.Value
}

// LastWriters returns for each part the last commit behind head that wrote one of those values, or deleted that row. It is
// nil where none did. The parts may be of any version of the table. Unlike Blame, it reads the history once for all rows.
func LastWriters(ctx context.Context, g *history.Graph, head *history.Commit, own *table.Layout, parts []Part) ([]*history.Commit, error) {
	writers := make([]*history.Commit, len(parts))
	catalog, err := g.Catalog(head)
	if err != nil {
		return nil, err
	}
	newest := history.RefTo(own).In(catalog)
	if newest == nil || len(parts) == 0 || !table.NewConverter(own, newest).SameKeys() {
		return writers, nil
	}
	l, err := Of(g, head, newest.Name)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	byKey := map[string][]int{}
	for i, p := range parts {
		keys = append(keys, p.Key)
		byKey[string(p.Key)] = append(byKey[string(p.Key)], i)
	}
	columns := table.MatchColumns(newest, own)
	wanted := func(c *history.Commit, change tree.Change) bool {
		return byKey[string(change.Key)] != nil && (len(c.Parents) < 2 || !c.Resolutions.IsZero())
	}
	for v, err := range l.Edits(ctx, keys, wanted) {
		if err != nil {
			return nil, err
		}
		for _, i := range byKey[string(v.Key)] {
			if v.writes(parts[i], columns) {
				writers[i] = v.Commit
			}
		}
	}
	return writers, nil
}

// writes reports whether a version brought about any of a part. columns has the place in it of each of the part's columns.
func (v Version) writes(p Part, columns []int) bool {
	if p.Cells == nil || v.New == nil {
		return p.Cells == nil && v.New == nil
	}
	for own, cell := range p.Cells {
		if i := columns[own]; i >= 0 && v.New[i].Equal(cell) && (v.Old == nil || !v.Old[i].Equal(cell)) {
			return true
		}
	}
	return false
}
