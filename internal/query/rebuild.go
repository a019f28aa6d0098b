package query

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/repo"
)

// selectsRows reports whether an INSERT takes its rows from anywhere but its own text.
func (m *modification) selectsRows() bool {
	return m.Source != nil && slices.ContainsFunc(m.Source.Cores, func(core *syntax.Core) bool { return len(core.Sources) > 0 })
}

// source says where an INSERT's rows come from. A query that reads no table can't make copies of rows.
func (m *modification) source() repo.RowSource {
	if !m.selectsRows() {
		return repo.Typed
	}
	catalog := m.engine.catalog
	for name := range namedIn(catalog, m.SourceQuery(), map[string]bool{}) {
		if catalog.Table(name) != nil || strings.HasPrefix(name, "trail_") {
			return repo.FromQuery
		}
	}
	return repo.FromFile
}

// finishFilling follows an INSERT ... SELECT, which may be a step of a rebuild.
func (s *Session) finishFilling(ctx context.Context, m *modification) error {
	if m.table == nil || m.table.Source != repo.FromQuery {
		return nil
	}
	work := m.next.Work
	read := namedIn(m.next.Editor.Catalog(), m.SourceQuery(), map[string]bool{})
	for _, l := range m.next.Editor.Catalog().Tables {
		if m.changed > 0 && l.ID != m.table.ID && read[table.Fold(l.Name)] {
			work.Facts = work.Facts.WithCopy(l.ID, m.table.ID)
		}
	}
	head, err := work.Repo.Graph.Snapshot(ctx, work.Head)
	if err != nil {
		return err
	}
	due := false
	if at := head.Catalog.PositionOf(m.table.ID); at < 0 {
		due, err = m.noteCopy(ctx, head, read)
	} else {
		due, err = m.refillsKeyless(head.At(at))
	}
	if !due || err != nil {
		return err
	}
	data, err := m.next.Editor.Snapshot(ctx)
	if err == nil {
		data, err = work.FindReturned(ctx, data, m.table.Name)
	}
	if err != nil {
		return err
	}
	return s.complete(ctx, ddl.Outcome{Data: data})
}

// noteCopy records from which committed tables the INSERT has filled a new one, and reports whether there are any.
func (m *modification) noteCopy(ctx context.Context, head table.Snapshot, read map[string]bool) (isCopy bool, err error) {
	now, err := m.next.Editor.Snapshot(ctx)
	if err != nil {
		return false, err
	}
	for _, t := range now.Tables() {
		at := head.Catalog.PositionOf(t.ID)
		if at < 0 || !read[table.Fold(t.Name)] {
			continue
		}
		if err := m.next.Work.NoteOriginals(ctx, t); err != nil {
			return false, err
		}
		m.next.Work.NoteCopy(m.table.ID, t.ID, t.Rows.Root() != head.At(at).Rows.Root())
		isCopy = true
	}
	return isCopy, nil
}

// noteEmptying tells the working set of the table's rows, if the statement is about to delete them all.
func (m *modification) noteEmptying(ctx context.Context) error {
	if !m.DeletesAll() {
		return nil
	}
	rows, err := m.table.Tree(ctx)
	if err != nil {
		return err
	}
	return m.next.Work.NoteOriginals(ctx, table.Table{Layout: m.table.Layout, Rows: rows})
}

// refillsKeyless reports whether the INSERT found a table without a key with fewer rows than it was committed with.
func (m *modification) refillsKeyless(committed table.Table) (bool, error) {
	if !m.table.Keyless() {
		return false, nil
	}
	had, errHad := committed.Rows.Count()
	has, err := m.table.Count()
	return has-m.changed < had, errors.Join(errHad, err)
}

// adoptNamesakes completes the outcome of a statement that may have put one table in another's place.
func (s *State) adoptNamesakes(ctx context.Context, outcome ddl.Outcome) (_ ddl.Outcome, err error) {
	if err := s.noteDropped(ctx, outcome.Data.Catalog); err != nil {
		return outcome, err
	}
	data, renewed, err := s.Work.AdoptNamesakes(ctx, s.Editor.Catalog(), outcome.Data)
	if len(renewed) == 0 || err != nil {
		return outcome, err
	}
	if outcome.Data, err = ddl.BackfillRemade(data, renewed); err != nil {
		return outcome, err
	}
	// Deferred checks of foreign keys name their tables by ID, so they are listed again.
	outcome.Unchecked = append(outcome.Unchecked, slices.DeleteFunc(slices.Clone(outcome.Data.Catalog.Links()), func(link *table.Link) bool {
		return !slices.Contains(renewed, link.Child.Name)
	})...)
	return outcome, nil
}

// noteDropped tells the working set of the tables that a statement's outcome lacks.
func (s *State) noteDropped(ctx context.Context, after *table.Catalog) error {
	for i, l := range s.Editor.Catalog().Tables {
		if after.Has(l.ID) {
			continue
		}
		before, err := s.Editor.Snapshot(ctx)
		if err == nil {
			err = s.Work.NoteOriginals(ctx, before.At(i))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
