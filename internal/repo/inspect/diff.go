// Package inspect looks at a database without changing it: what differs between two versions, where the working set
// stands, and what became of a row over time.
package inspect

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
)

// Working is the revision that stands for the working set, as does the empty one.
const Working = "WORKING"

// A Kind says what happened to a row, a table or a view.
type Kind string

// The kinds of change.
const (
	Added   Kind = "added"
	Changed Kind = "changed"
	Deleted Kind = "deleted"
)

func kindOf(before, after bool) Kind {
	switch {
	case !before:
		return Added
	case !after:
		return Deleted
	}
	return Changed
}

// A Diff is what changed between two versions. Its rows are read only when they are asked for.
type Diff struct {
	Tables []TableDiff
	Views  []ViewDiff

	delta table.Delta
}

// A ViewDiff is a view that was added, changed or deleted.
type ViewDiff struct {
	Name string `json:"view"`
	Kind Kind   `json:"change"`
}

// A TableDiff is one table whose schema or rows differ.
type TableDiff struct {
	// TableDelta lacks the changes that only replace a row by an equal one.
	table.TableDelta
	// whole returns the version that holds the table's rows, if only one is known to have any, and gained says that it is the later.
	whole  func() (table.Snapshot, error)
	gained bool
}

// Between compares two revisions, either of which may be Working.
func Between(ctx context.Context, w *repo.Work, from, to string) (*Diff, error) {
	var commits [2]*history.Commit
	var sides [2]func() (table.Snapshot, error)
	for i, revision := range [2]string{from, to} {
		var err error
		switch {
		case revision != "" && revision != Working:
			if commits[i], err = w.Resolve(revision); err != nil {
				return nil, err
			}
			sides[i] = builder(ctx, w.Repo.Graph, commits[i])
		case !w.Dirty():
			commits[i] = w.Head
			fallthrough
		default:
			sides[i] = func() (table.Snapshot, error) { return w.Data, nil }
		}
	}
	if commits[0] != nil && commits[1] != nil {
		return Commits(ctx, w.Repo.Graph, commits[0], commits[1])
	}
	was, err := sides[0]()
	if err != nil {
		return nil, err
	}
	now, err := sides[1]()
	if err != nil {
		return nil, err
	}
	return Snapshots(ctx, was, now)
}

// Snapshots compares two snapshots.
func Snapshots(ctx context.Context, from, to table.Snapshot) (*Diff, error) {
	delta, err := table.Diff(ctx, from, to)
	if err != nil {
		return nil, err
	}
	d, err := newDiff(ctx, delta, func() (table.Snapshot, error) { return from, nil }, func() (table.Snapshot, error) { return to, nil })
	if err == nil {
		d.findFilled(from, to)
	}
	return d, err
}

// findFilled finds the tables that were empty, so that their new rows can be counted unread.
func (d *Diff) findFilled(from, to table.Snapshot) {
	for i, t := range d.Tables {
		if t.Kind() == Changed && from.At(from.Catalog.Position(t.From.Name)).Rows.Root().IsZero() {
			d.Tables[i].whole = func() (table.Snapshot, error) { return to, nil }
			d.Tables[i].gained = true
		}
	}
}

// Commits compares two commits; a nil from stands for no tables at all.
func Commits(ctx context.Context, g *history.Graph, from, to *history.Commit) (*Diff, error) {
	delta, err := g.Delta(ctx, from, to)
	if err != nil {
		return nil, err
	}
	d, err := newDiff(ctx, delta, builder(ctx, g, from), builder(ctx, g, to))
	if err != nil || from == nil || !g.Built(from) || !g.Built(to) {
		return d, err
	}
	was, err := g.Snapshot(ctx, from)
	if err != nil {
		return nil, err
	}
	now, err := g.Snapshot(ctx, to)
	d.findFilled(was, now)
	return d, err
}

// Commit returns what a commit changed from its first parent.
func Commit(ctx context.Context, g *history.Graph, c *history.Commit) (*Diff, error) {
	if len(c.Parents) == 0 {
		return Commits(ctx, g, nil, c)
	}
	parent, err := g.Load(c.Parents[0])
	if err != nil {
		return nil, err
	}
	return Commits(ctx, g, parent, c)
}

func builder(ctx context.Context, g *history.Graph, c *history.Commit) func() (table.Snapshot, error) {
	return func() (table.Snapshot, error) { return g.Snapshot(ctx, c) }
}

func newDiff(ctx context.Context, delta table.Delta, from, to func() (table.Snapshot, error)) (*Diff, error) {
	d := &Diff{Views: diffViews(delta.From.Views, delta.To.Views), delta: delta}
	seen, err := delta.AsSeen(ctx, from, to)
	if err != nil {
		return nil, err
	}
	for _, changes := range seen {
		t := TableDiff{TableDelta: changes}
		switch t.Kind() {
		case Added:
			t.whole = to
			t.gained = true
		case Deleted:
			t.whole = from
		}
		d.Tables = append(d.Tables, t)
	}
	return d, nil
}

func diffViews(from, to []table.View) []ViewDiff {
	views := []ViewDiff{}
	find := func(list []table.View, name string) int {
		return slices.IndexFunc(list, func(v table.View) bool { return v.Name == name })
	}
	for _, v := range to {
		if i := find(from, v.Name); i < 0 || from[i] != v {
			views = append(views, ViewDiff{v.Name, kindOf(i >= 0, true)})
		}
	}
	for _, v := range from {
		if find(to, v.Name) < 0 {
			views = append(views, ViewDiff{v.Name, Deleted})
		}
	}
	return views
}

// Only narrows the diff to the table that has this name in either version. The error wraps table.ErrNoTable.
func (d *Diff) Only(name string) error {
	from := d.delta.From.Table(name)
	to := d.delta.To.Table(name)
	if from == nil && to == nil {
		return fmt.Errorf("%w: %s", table.ErrNoTable, name)
	}
	named := func(l *table.Layout) bool { return l != nil && table.Fold(l.Name) == table.Fold(name) }
	d.Tables = slices.DeleteFunc(d.Tables, func(t TableDiff) bool { return !named(t.From) && !named(t.To) })
	d.Views = d.Views[:0]
	return nil
}

// Kind says whether the table as a whole was added, deleted or changed.
func (t TableDiff) Kind() Kind { return kindOf(t.From != nil, t.To != nil) }
