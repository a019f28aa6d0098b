package erasing

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A past is every version of the tables that a laptop knows of: its working set, the history of all its own and its hosts' refs,
// and its regions' asides.
type past struct {
	work *repo.Work
	// commits are the newest first.
	commits []*history.Commit
	asides  *Asides
}

// fetchHeads fetches from the home, if there is one, and returns the commits of all the laptop's refs and its hosts'.
func fetchHeads(ctx context.Context, l *laptop.Laptop) (w *repo.Work, heads []*history.Commit, err error) {
	notes, err := l.Repo.Metadata()
	if err == nil && len(notes.Remotes) > 0 {
		_, err = l.Fetch(ctx, notes.HomeRemote())
	}
	if err == nil {
		w, err = l.Repo.View()
	}
	if err != nil {
		return nil, nil, err
	}
	heads, err = w.Heads()
	for _, stored := range w.Metadata.Remotes {
		known, errKnown := remote.KnownHeads(l.Repo, stored)
		more, errMore := l.Repo.Graph.LoadAll(known)
		heads, err = append(heads, more...), errors.Join(err, errKnown, errMore)
	}
	return w, heads, err
}

func fetchPast(ctx context.Context, l *laptop.Laptop, asides *Asides) (past, error) {
	w, heads, err := fetchHeads(ctx, l)
	if err != nil {
		return past{}, err
	}
	commits, err := w.Repo.Graph.Ancestry().Missing(heads...)
	slices.Reverse(commits)
	return past{work: w, commits: commits, asides: asides}, err
}

func isUsers(l *table.Layout) bool { return !l.IsReserved() }

// eachRow visits every version of every row in the wanted tables, some many times. A row is valid until the next.
func (p past) eachRow(ctx context.Context, wanted func(*table.Layout) bool, visit func(*table.Layout, *table.Row)) error {
	task := progress.Start(ctx, "searching the history", progress.Chunks, int64(len(p.commits)))
	defer task.End()
	if err := p.eachUncommitted(ctx, wanted, visit); err != nil {
		return err
	}
	for _, c := range p.commits {
		if err := p.work.Repo.Graph.EachStoredRow(ctx, c, wanted, func(l *table.Layout, row *table.Row, _ bool) { visit(l, row) }); err != nil {
			return err
		}
		task.Add(1)
	}
	return p.asides.eachRow(wanted, visit)
}

func (p past) eachUncommitted(ctx context.Context, wanted func(*table.Layout) bool, visit func(*table.Layout, *table.Row)) error {
	committed, err := p.work.Repo.Graph.Snapshot(ctx, p.work.Head)
	if err != nil {
		return err
	}
	delta, err := table.Diff(ctx, committed, p.work.Data)
	for _, t := range delta.Tables {
		if t.To == nil || !wanted(t.To) {
			continue
		}
		row := t.To.NewRow()
		for change, err := range t.Rows {
			if change.New == nil && err == nil {
				continue
			}
			if err == nil {
				err = row.Reset(change.Key, change.New)
			}
			if err != nil {
				return err
			}
			visit(t.To, row)
		}
	}
	return err
}

// table returns the one with a name: the working set's, or else the last that any commit had.
func (p past) table(name string) (*table.Layout, error) {
	t, missing := p.work.Data.Table(name)
	if missing == nil {
		return t.Layout, nil
	}
	for _, c := range p.commits {
		catalog, err := p.work.Repo.Graph.Catalog(c)
		if err != nil {
			return nil, err
		}
		if l := catalog.Table(name); l != nil {
			return l, nil
		}
	}
	return nil, missing
}

// eachName visits the boxes and the files that some bytes name, whatever their columns.
func eachName(data []byte, visit func(chunk.Hash)) {
	for box := range value.BoxesIn(data) {
		visit(box)
	}
	for _, f := range value.FilesIn(data) {
		visit(f.Sum)
	}
}

// A subject is one row of one table, under all the keys that it has had.
type subject struct {
	table table.ID
	id    table.RowID
}

// subjects finds out quickly whether a row is among some. They are by their first keys.
type subjects map[string][]subject

func (all subjects) add(s subject) {
	if !all.has(s) {
		all[s.id.First] = append(all[s.id.First], s)
	}
}

func (all subjects) has(s subject) bool {
	return slices.ContainsFunc(all[s.id.First], func(other subject) bool { return other.table == s.table && other.id.Is(s.id) })
}

func (all subjects) list() []subject { return slices.Concat(slices.Collect(maps.Values(all))...) }

// anyOf reports whether any is of a table.
func (all subjects) anyOf(id table.ID) bool {
	return slices.ContainsFunc(all.list(), func(s subject) bool { return s.table == id })
}
