package repo

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
)

// searchedNote names the record that the whole history has been searched for the laptop's unowed files. That is done once,
// since an earlier release may have left the only copy of a file without a debt.
const searchedNote = "files searched"

// DepthDue returns how deep a sync or a cleanup must search.
func (n *Metadata) DepthDue() (Depth, error) {
	var searched bool
	_, err := n.Recall(searchedNote, &searched)
	if !searched {
		return WholeHistory, err
	}
	return SinceShared, nil
}

// NoteSearched records that a search of the whole history has ended.
func (n *Metadata) NoteSearched() error { return n.Remember(searchedNote, true) }

// SearchAgain has the next search go through the whole history.
func (n *Metadata) SearchAgain() { n.Forget(searchedNote) }

// TakeNamed removes the files whose cells are in the history of some heads, in a column of any type. It returns each with every
// commit that has it, since some of those may never be sent. It reads what the commits store, and builds no tables.
func (files Unowed) TakeNamed(ctx context.Context, g *history.Graph, heads []*history.Commit) (debts []Debt, err error) {
	commits, err := g.Ancestry().Missing(heads...)
	for i := 0; i < len(commits) && len(files) > 0 && err == nil; i++ {
		err = EachFileIn(ctx, g, commits[i], func(named value.File) {
			if f, wanted := files[named.Sum]; wanted {
				debts = append(debts, Debt{File: f, Commit: commits[i].Hash})
			}
		})
	}
	for _, d := range debts {
		delete(files, d.Sum)
	}
	return debts, err
}

// EachFileIn calls found with the hash alone of each file whose cell a commit stores, in a column of any type.
func EachFileIn(ctx context.Context, g *history.Graph, c *history.Commit, found func(value.File)) (err error) {
	for _, root := range c.TableTrees() {
		stored := g.Env.Trees.Open(root).Cursor()
		for stored.Next() && ctx.Err() == nil {
			for _, named := range slices.Concat(value.FilesIn(stored.Key()), value.FilesIn(stored.Value())) {
				found(named)
			}
		}
		err = cmp.Or(err, stored.Err(), ctx.Err())
	}
	return err
}

// takeNamedEarlier is TakeNamed for the branches, if the depth asks for that.
func (w *Work) takeNamedEarlier(ctx context.Context, files Unowed, depth Depth) ([]Debt, error) {
	if depth == SinceShared {
		return nil, nil
	}
	heads, err := w.branchHeads()
	if err != nil {
		return nil, err
	}
	return files.TakeNamed(ctx, w.Repo.Graph, heads)
}

func (w *Work) branchHeads() ([]*history.Commit, error) {
	return w.Repo.Graph.LoadAll(slices.Collect(maps.Values(w.Branches)))
}
