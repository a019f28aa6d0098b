package repo

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Under a foreign key with no action, children are deleted by hand before their parent. The commit's changes show which those
// were, but not for a child that had only just got that parent. So its deletion is recorded, as a cascade's is.

// Rehomed finds such children among the rows that are deleted from one table.
type Rehomed struct {
	work *Work
	// links are the table's foreign keys that have no action.
	links []*table.Link
	// committed is nil if the last commit has no rows under keys like the table's.
	committed *tree.Finder
	converter *table.Converter
}

// Rehomed returns that for the table of some foreign keys.
func (w *Work) Rehomed(ctx context.Context, links []*table.Link) (*Rehomed, error) {
	r := &Rehomed{work: w, links: links}
	head, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return nil, err
	}
	now := links[0].Child
	if at := head.Catalog.PositionOf(now.ID); at >= 0 {
		was := head.At(at)
		if r.converter = table.NewLenientConverter(was.Layout, now); r.converter.SameKeys() {
			r.committed = was.Rows.Edit().Finder()
		}
	}
	return r, nil
}

// NoteDeletion records a row that is being deleted, for each reference that it may have got since the last commit.
func (r *Rehomed) NoteDeletion(key, cells []byte) error {
	if r.committed == nil {
		return nil
	}
	old, found, err := r.committed.Get(key)
	if found && bytes.Equal(old, cells) || err != nil {
		return err
	}
	id, links := table.IDOf(key, cells), r.links
	switch {
	case slices.Contains(r.work.Facts.Stems(), id.Birth.Stem()): // no commit has had it
		return nil
	case found && table.IDOf(key, old).Is(id):
		links, err = r.changedBetween(key, old, cells)
	}
	for _, link := range links {
		r.work.Facts = r.work.Facts.WithCascade(link, id)
	}
	return err
}

// changedBetween returns the links by which a row refers otherwise than its committed version.
func (r *Rehomed) changedBetween(key, committed, cells []byte) ([]*table.Link, error) {
	_, committed, err := r.converter.Row(key, committed)
	was, now := r.converter.To.NewRow(), r.converter.To.NewRow()
	if err := errors.Join(err, was.Reset(key, committed), now.Reset(key, cells)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(r.links), func(link *table.Link) bool {
		return !slices.ContainsFunc(link.ChildColumns, func(i int) bool { return !was.Column(i).Equal(now.Column(i)) })
	}), nil
}
