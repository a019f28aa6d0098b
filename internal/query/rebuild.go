package query

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/query/syntax"
)

// selectsRows reports whether an INSERT takes its rows from anywhere but its own text.
func (m *modification) selectsRows() bool {
	return m.Source != nil && slices.ContainsFunc(m.Source.Cores, func(core *syntax.Core) bool { return len(core.Sources) > 0 })
}

// noteCopy records from which committed tables an INSERT has filled a new one, and reports whether there are any.
func (m *modification) noteCopy() (isCopy bool, err error) {
	if m.table == nil || m.Verb != syntax.Insert || !m.selectsRows() {
		return false, nil
	}
	work := m.next.Work
	committed, err := work.Repo.Graph.Catalog(work.Head)
	if err != nil || committed.Has(m.table.ID) {
		return false, err
	}
	catalog := m.next.Editor.Catalog()
	for name := range namedIn(catalog, m.SourceQuery(), map[string]bool{}) {
		if l := catalog.Table(name); l != nil && committed.Has(l.ID) {
			work.NoteCopy(m.table.ID, l.ID)
			isCopy = true
		}
	}
	return isCopy, nil
}

// finishCopy follows such an INSERT, whose table may have the name that its original was committed with.
func (s *Session) finishCopy(ctx context.Context) error {
	data, err := s.txn.state.Editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	return s.complete(ctx, ddl.Outcome{Data: data})
}

// adoptNamesakes completes the outcome of a statement that may have put one table in another's place.
func (s *State) adoptNamesakes(ctx context.Context, outcome ddl.Outcome) (_ ddl.Outcome, err error) {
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
