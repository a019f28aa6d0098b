package history

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// longestDescent is through how many commits and borrowed runs OneTable follows edits down, before it asks the index for those of its table.
const longestDescent = 5000

// OneTable builds, at any commit, a small table whose definition never changes, and builds no other table.
type OneTable struct {
	Graph  *Graph
	Layout *table.Layout
	// Known has the rows at some commits, and gains those that are worked out.
	Known map[chunk.Hash]tree.Tree
}

// At returns the rows at a commit. There are none if it lacks the table, or declares it otherwise.
func (t OneTable) At(ctx context.Context, c *Commit) (rows tree.Tree, err error) {
	rows = t.Graph.Env.Trees.Open(chunk.Hash{})
	if c == nil {
		return rows, nil
	}
	var path []*Commit
	length := 0
	for c, err := range t.Graph.Line(c, (*Commit).Against) {
		if err != nil {
			return rows, err
		}
		if atHand, found, err := t.atHand(ctx, c, length >= longestDescent); err != nil {
			return rows, err
		} else if found {
			rows = atHand
			break
		}
		path = append(path, c)
		length += 1 + len(c.Borrowed)
	}
	for _, c := range slices.Backward(path) {
		changes, err := t.changesBy(c)
		if changes != nil {
			rows, err = rows.Apply(ctx, asEdits(changes))
		}
		if err != nil {
			return rows, err
		}
		t.Known[c.Hash] = rows
	}
	return rows, nil
}

// atHand returns the rows at a commit if that takes no edits, or else if build is set.
func (t OneTable) atHand(ctx context.Context, c *Commit, build bool) (rows tree.Tree, found bool, err error) {
	trees := t.Graph.Env.Trees
	if rows, found = t.Known[c.Hash]; found {
		return rows, true, nil
	}
	catalog, err := t.Graph.Catalog(c)
	if err != nil {
		return rows, false, err
	}
	at := catalog.Position(t.Layout.Name)
	switch {
	case at < 0 || !table.SameSchema(catalog.Tables[at], t.Layout):
		return trees.Open(chunk.Hash{}), true, nil
	case c.ChangeAt(at).Whole:
		return trees.Open(c.ChangeAt(at).Root), true, nil
	case !build && !t.Graph.Built(c):
		return rows, false, nil
	}
	data, err := t.Graph.tableAt(ctx, c, catalog, at)
	if err != nil {
		return rows, false, err
	}
	return data.At(at).Rows, true, nil
}

// changesBy returns what a commit that has the table does to it, or nil.
func (t OneTable) changesBy(c *Commit) (tree.Changes, error) {
	catalog, err := t.Graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	list, err := t.Graph.sourcesAlong(route{redo: []*Commit{c}}, catalog)
	if err != nil {
		return nil, err
	}
	return list.changes(catalog.Position(t.Layout.Name)), nil
}

func asEdits(changes tree.Changes) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		for c, err := range changes {
			if !yield(tree.Edit{Key: c.Key, Value: c.New, Delete: c.New == nil}, err) {
				return
			}
		}
	}
}
