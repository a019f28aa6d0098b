package query

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A past is the scan.Lazy for a commit whose tables are not built.
type past struct {
	version *history.Version
	// empty has the commit's catalog and no rows. present is the working set, whose sizes stand in for the commit's.
	empty, present table.Snapshot
	opened         map[int]*table.Rows
}

// stateAt returns the state of a session that reads a revision.
func stateAt(ctx context.Context, work *repo.Work, revision string, tables *table.Snapshot) (_ *State, err error) {
	g := work.Repo.Graph
	if work.Head, err = work.Resolve(revision); err != nil {
		return nil, err
	}
	work.Merge = chunk.Hash{}
	if tables != nil {
		work.Data = *tables
		return newState(ctx, work)
	}
	if g.Built(work.Head) {
		return wholeState(ctx, *work)
	}
	version, err := g.Version(work.Head)
	if err != nil {
		return nil, err
	}
	none := slices.Repeat([]tree.Tree{g.Env.Trees.Open(chunk.Hash{})}, len(version.Catalog.Tables))
	p := &past{version: version, empty: g.Env.NewSnapshot(version.Catalog, none), present: work.Data, opened: map[int]*table.Rows{}}
	work.Data = p.empty
	return &State{Work: work, Editor: p.empty.Edit(), past: p}, nil
}

// wholeState returns the state with all the tables of the head.
func wholeState(ctx context.Context, work repo.Work) (_ *State, err error) {
	if work.Data, err = work.Repo.Graph.Snapshot(ctx, work.Head); err != nil {
		return nil, err
	}
	return newState(ctx, &work)
}

// whole returns s, or if that has a past, the same state with its tables built.
func (s *State) whole(ctx context.Context) (*State, error) {
	if s.past == nil {
		return s, nil
	}
	return wholeState(ctx, *s.Work)
}

func (p *past) Table(ctx context.Context, name string) (*table.Rows, error) {
	t, err := p.empty.Table(name)
	if err != nil {
		return nil, err
	}
	position := p.empty.Catalog.Position(name)
	if rows := p.opened[position]; rows != nil {
		return rows, nil
	}
	if t.Rows, err = p.version.Table(ctx, position); err != nil {
		return nil, err
	}
	alone, err := p.empty.With(t)
	if err == nil {
		p.opened[position], err = alone.Edit().Table(name)
	}
	return p.opened[position], err
}

func (p *past) Rows(ctx context.Context, l *table.Layout, prefix []byte) (tree.Tree, error) {
	return p.version.Rows(ctx, p.empty.Catalog.Position(l.Name), prefix)
}

func (p *past) IsWhole(l *table.Layout) bool {
	return p.opened[p.empty.Catalog.Position(l.Name)] != nil
}

func (p *past) Size(ctx context.Context, l *table.Layout) (int64, error) {
	if now, err := p.present.Table(l.Name); err == nil {
		return now.Rows.Count()
	}
	rows, err := p.Table(ctx, l.Name)
	if err != nil {
		return 0, err
	}
	return rows.Count()
}
